# The TLS record layer never changed its key, and was lenient after alerts

**Found by** a review of `net/tls_records.cc` against RFC 8446.

| Fault | Fix |
|---|---|
| A connection could exceed the 2^24.5 records that one AES-GCM key allows (section 5.5) | A KeyUpdate is each key's record number 2^24 |
| It could write after an error alert, and read after a `close_notify` | Each closes its directions |
| It did not answer a `close_notify` | It does, unless output is still unencrypted |
| An alert could interrupt a fragmented KeyUpdate; key updates, empty records and `user_canceled` had no limit | `unexpected_message`, for the latter after 32 without application data |
| The caller's buffer kept the text of a forged record, which no caller read. The IV was not erased | Both are removed |

**Tests.** `tests/unit/net/tls_test.cc`, and `test_tls_close_notification_is_answered`. The limit is tested at 4 records. Nothing tests the erasure.
