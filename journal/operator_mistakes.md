# Refusing an operator's mistakes

## Problem

In 0.2.0, sites restored from different backups served half of a transaction, and a node whose cluster file
listed only itself elected itself. Nothing recorded where a node's data came from.

## Options

| Option | Catches | Misses |
|---|---|---|
| Counts and the backup in each node's `identity` | Edited files, different backups | A site bootstrapped again. A replacement node has no origin. 0.2.0 could not reopen the directory |
| Only log positions between sites | A site that lost entries | One that ran alone until its index passed the remembered one |
| **A `topology` file, plus origin, site id and positions in the replicated state** | All of these | A site that lost under 2 s within one term, if every other node restarted too |

The origin is in the checkpoint, so a replacement node inherits it with its snapshot. The fingerprint is
computed from the manifest, so backups of 0.2.0 have one too.

## Details that matter

- Comparing the first index of a term was not enough. A disk from the previous term elects a leader with the
  same term and the same first index as the lost one. Each leader therefore sends a random nonce.
- A refusal is mutual when origins differ. The site that already knows the other one, or was never restored,
  goes on serving. Otherwise one misplaced restore would stop all sites.
- A verdict names the term that it is about, so a late message cannot stop a healthy site.
- A site on old disks had no way back: with all nodes present, `--force-recovery` held a regular election. It
  now forces one, whose term the other sites accept.

## Backups

A failed backup could mark only site 2. The next took its id from site 1, and got site 2's old snapshot. The id
is now above that of every site. A leader's change restarts the whole copy. Keeping the snapshot on all replicas
would let it resume, but the files of two replicas differ, so the site's part would start again anyway.
