# `add-site` printed another data directory than the service uses

**Found by** a model that followed the manual. No release has it.

**Cause.** The printed `bootstrap` command named `/var/lib/interlock/data`, while the systemd unit starts the node on `/var/lib/interlock`. So the new site's nodes would have started without their bootstrap.
The test only looked for the words `interlock bootstrap`.

**Fix.** The command names the unit's directory, and `test_commands_for_real_machines` compares the two.
