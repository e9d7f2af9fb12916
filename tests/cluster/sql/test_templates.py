"""Compares to_char() with that of PostgreSQL, for generated templates."""
import os
import random

import pytest

from comparison import Comparison, describe_result

NUMBERS = ["0", "1", "-1", "12", "0.5", "-0.004", "0.07", "485", "-485.85", "1234567", "99.995",
           "1e-9", "3999.5", "12345678.123456789", "-12.1", "100"]
FIELDS = """HH HH12 HH24 MI SS MS US FF1 FF4 SSSS AM p.m. Y,YYY YYYY YYY YY Y IYYY IYY IY I BC a.d.
    MONTH Month mon MM DAY Day dy DDD IDDD DD D ID W WW IW CC J Q RM rm TZ tz TZH TZM OF""".split()
TIMES = ["timestamp '2027-01-03 00:04:05.678912'", "timestamptz '1999-12-31 12:59:59+03'",
         "timestamp '0044-03-15 23:00 BC'", "timestamp '12345-06-07 08:09'", "date '2000-02-29'",
         "timestamp '0001-01-01 BC'", "time '13:02:01.5'", "interval '0'",
         "interval '1 year 2 months 40 days 123:04:05.6'", "interval '250 years'",
         "interval '-14 months -3 days -04:05:06.7'"]
REFUSED_INTERVAL_FIELDS = "IYYY IYY IY I DDD IDDD W WW IW J Q RM rm".split()


def draw_number_call(generator):
    def draw_digits(max_count):
        return "".join(generator.choices("9999990,", k=generator.randint(0, max_count)))

    prefix, suffix = generator.choice([
        *[("", "")] * 4, ("S", ""), ("", "S"), ("MI", ""), ("", "MI"), ("", "PR"), ("SG", ""),
        ("PL", ""), ("L", ""), ("", "th"), ('"n="', " %")])
    template = generator.choice(["", "FM"]) + prefix + draw_digits(8) + generator.choice(
        ["9", "0", "." + draw_digits(4), "D" + draw_digits(8), "V99"]) + suffix
    template = generator.choice([template] * 20 + ["RN", "FMrn", "9.99EEEE", "9EEEE"])
    type_name = generator.choice(["numeric", "numeric", "integer", "bigint", "real", "float8"])
    return f"to_char(({generator.choice(NUMBERS)})::{type_name}, '{template}')"


@pytest.fixture
def comparison(cluster, postgresql):
    with cluster.connect() as actual, postgresql.connect() as expected:
        yield Comparison(actual, expected)


def test_number_templates(comparison):
    generator = random.Random(int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)))
    for _ in range(int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 3000))):
        comparison.run(f"SELECT {draw_number_call(generator)}")
    comparison.assert_no_differences()


def test_time_templates(comparison):
    for value in TIMES:
        for field in FIELDS:
            if value.startswith(("interval", "time ")) and field in REFUSED_INTERVAL_FIELDS:
                result = comparison.actual.exec_(f"SELECT to_char({value}, '{field}')".encode())
                assert describe_result(result, False) == (b"0A000", None)
                continue
            comparison.run(f"SELECT to_char({value}, '{field} FM{field} {field}th TM{field}')")
    comparison.assert_no_differences()
