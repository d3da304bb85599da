# Encrypted backups

A backup has raw readings and often lies in someone else's bucket. `backup` now needs `--key-file` or `--plain`. There is no default, since a key that the program made and kept in the grid's folder would be lost with the grid.

Each file is sealed by itself with `ring`'s AES-256-GCM, under a key from HKDF and 32 random bytes, and with its name as associated data (`backup/src/encryption.rs`). So a backup still adds only what is new, and mends one damaged file.

| Option | Outcome |
|---|---|
| The `age` format | Another library, and it does not bind a file to its name |
| One key, and random nonces | Good for about 2^32 files. A key for each file has no such limit |
| Objects under their digests, as in a plain backup | Anyone could check a guess of a small result. They are stored under a keyed hash |
| A file that says which key a place has | Its loss would stop a restore. `latest` or the point is read first, and shows it |
| Passphrases | They need a slow hash, and a timer needs a file anyway |

Sizes and the names of points stay visible. Whoever can write to the place can put an earlier `latest` back, so `restore` prints the time of what it restored.
