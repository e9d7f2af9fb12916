"""Compares regular expressions with those of PostgreSQL."""
import os
import random

import pytest

from comparison import Comparison

ATOMS = [*"aaabbbc..", "A", "é", " ", "[ab]", "[^a]", "[a-c]", r"\w", r"\W", r"\s", r"\d",
         "[[:upper:]]", r"\n"]
CONSTRAINTS = ["^", "$", r"\m", r"\M", r"\y", r"\Y", r"\A", r"\Z"]
QUANTIFIERS = ["*", "+", "?", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?", "{2,}",
               "{1,1}?", "{0}"]


@pytest.fixture
def comparison(cluster, postgresql):
    with cluster.connect() as actual, postgresql.connect() as expected:
        result = Comparison(actual, expected)
        yield result


def draw_pattern(generator, depth=0):
    def draw_item():
        kind = generator.randrange(30 if depth < 2 else 20)
        if kind == 0:
            return generator.choice(CONSTRAINTS)
        if kind == 29:
            return f"(?{generator.choice(['=', '!', '<=', '<!'])}{draw_pattern(generator, 2)})"
        atom = (generator.choice(ATOMS) if kind < 20 else
                f"({'?:' if kind < 22 else ''}{draw_pattern(generator, depth + 1)})")
        return atom + (generator.choice(QUANTIFIERS) if generator.random() < 0.5 else "")

    return "|".join("".join(draw_item() for _ in range(generator.randint(1, 3)))
                    for _ in range(generator.choice([1, 1, 2])))


def test_generated_patterns_have_the_matches_of_postgresql(comparison):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    generator = random.Random(int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)))
    for _ in range(int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 2000))):
        pattern, flags = draw_pattern(generator), generator.choice(["", "", "", "i", "n"])
        text = "".join(generator.choices("aaaaabbbbcAé 1\n", k=generator.randrange(10)))
        comparison.run(f"SELECT regexp_match('{text}', '{pattern}', '{flags}'), "
                       rf"regexp_replace('{text}', '{pattern}', '<\&|\1|\2>', 'g{flags}'), "
                       f"regexp_split_to_array('{text}', '{pattern}'), '{text}' ~ '{pattern}'")
    comparison.assert_no_differences()


def test_pattern_syntax_is_that_of_postgresql(comparison):
    patterns = r"""
        (Mr|Mrs).(.*) (\w)\1 (a*)+b\1 (\w+)\s\1 (?i)(m).*\1 (x)?\1 (a)|\1 (a\1) \2(a) (.)\1{2}
        ^\w{1,255} ([a-z0-9]{1,63}\.){1,20}[a-z]+ a{256} a{2,1} a{1 a{,2} { a** ^* (?z)a ( ) () a|
        [ [] []a] [^]a] [a-] [-a] [b-a] [a-c-e] [\d-x] [\w.]+ [^\W\d]+ [[:word:]]+ [[:none:]]
        [[:<:]]B. [[.-.]] \x41 \u00f6 \101 \0 \q \. \ \cJ (?x)M\ r#s (?#note)Mr ***=a.b (?q)a.b
        [[:punct:]]+ [^[:print:]] [[:alpha:]]+$ [[:space:]]. [[:lower:]]{4} (?<=(M))r (?=a)*
    """.split()
    text = "Mrs Brown aab aab a.b] {-} ooo A Köln\n東京\u3000मुंबई"
    for pattern in patterns:
        comparison.run(f"SELECT regexp_matches('{text}', '{pattern}', 'g')")
    for call in [
        "regexp_count('ébab', 'b', 3)", "regexp_count('ab', '', 4)", "regexp_count('a', 'a', 0)",
        "regexp_instr('ébébc', '(é)(b)', 1, 2, 1, '', 1)", "regexp_instr('ab', 'c')",
        "regexp_substr('abAb', 'a.', 1, 2, 'i')", "regexp_substr('ab', 'a', 1, 1, '', 1)",
        "regexp_replace('aaaa', 'a', 'x', 2)", "regexp_replace('aaaa', 'a', 'x', 2, 0)",
        "regexp_replace('aaaa', 'A', 'x', 1, 3, 'gi')", "regexp_match('a', 'a', 'g')",
        "'slot_a' SIMILAR TO '[[:alpha:]_]+'", "']%' SIMILAR TO '[]%]_'",
        """substring('ab123cd' SIMILAR '%#"[0-9]+#"%' ESCAPE '#')""",
        """substring('abc' FROM 'a#"_#"c' FOR '#')""",
        "regexp_count((SELECT string_agg(md5(n::text), '') FROM generate_series(1, 2000) n), "
        "'[0-7].{14}ff')",
    ]:
        comparison.run(f"SELECT {call}")
    comparison.assert_no_differences()
