# A setting that requires acceptance

The [position record](position_record.md) later made this the default for a site without proof.

A site whose volumes are all rolled back cannot notice that alone. `node.require_acceptance` trades availability for that protection, so it is off by default.

The first idea was an unlimited `acceptance_timeout`. But the leader queues requests during that timeout, so the queue would grow without bound, and clients would get no cause.
An unaccepted leader is instead refused after the timeout, as a copy is: clients get 40001 with the cause, and `status` shows it.
