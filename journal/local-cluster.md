# The local cluster, and the client

A local cluster is up to a thousand processes that tests kill, pause and restart, often several clusters at once. The
choices below were made by argument, not by building both, except where figures are given.

**No daemon.** A supervisor would know its children, but it is one more process that can die, and `cluster down` must
work then too. So `cluster.json` names each process by its ID, the boot and the clock tick of its start. A signal goes
through a pidfd that is opened before that name is checked, so it cannot reach a later process with the same ID. `run`,
`demo` and `bench` have the kernel kill their children (`PR_SET_PDEATHSIG`), which covers `kill -9` of the parent.

**No port search.** Probing for a free range races with other clusters. Each cluster instead takes a random address in
127/8 for its emulators. APIs stay on 127.0.0.1, which proxy settings usually exempt: the launcher binds each socket and
hands it to the box as standard input.

On 32 shared cores at a load of about 40, `cluster up` took 0.1 s for 8 boxes, 3.1 s for 16 x 25 and 10.0 s for 40 x 25.
Restarting the last took 4.6 s, and stopping it 0.5 s.

**Handing over a file.** An upload would write every CSV to the box's flash a second time. Accepting a path in the request
would let a token read any file on the box. So a local client puts a symbolic link in the box's inbox, and the file
system's permissions decide.

**Hedging, not timeouts.** A paused box accepts connections and never answers, and a cut one takes 10 s to find that it
cannot reach the log. Any timeout short enough for those would fire on a busy cluster. Every request is safe to repeat,
so the client asks a further box for each 0.2 s of silence, and takes the first answer.

**A restarted voter is still a fault.** The test that strikes the leader and two more of 7 voters, round after round, hung
once. Repeated in six loops of up to 8 clusters, it hung in all six. Each time a voter had restarted about 0.3 s before
the next strike. It already took files, which the test had read as "back", but it had not caught up and so could not
vote: four faults, with s = 3. The same gap could follow `cluster up`. `/ready` now fails until a voter has caught up,
and `up` and `restart` wait for it. Five loops of 8 clusters then all passed.
