# An output that needs a slow box on another segment is refused

**Found by** the vault's tests.

**Cause.** A relay does not wait for its last box. The origin then asked that box itself, which was still writing the same pack, and refused a second change to it.

**Fix.** A pack that is being changed is waited for, and then found to be there.

**Test.** `an_output_that_needs_a_slow_box_behind_a_relay_is_stored`, which was expected to fail before.
