# Timestamps that PostgreSQL refuses were misread

**Found by** an independent tester (a model). `12:00 GMT+0300` became 15:00 UTC, and `2027-07-03-08:15:30` midnight.

**Cause.** One function parsed both ISO's offsets, which count eastward and have the form `HHMM`, and POSIX's, which count westward and have not. And whatever followed a date without a time was taken for an offset.

**Fix.** POSIX offsets have their own function, and a hyphen directly after a date is refused. For the whole kind, a test combines forms of dates, times and zones, and requires that each is refused or has PostgreSQL's value.

**Test.** `test_time_zones.py`.
