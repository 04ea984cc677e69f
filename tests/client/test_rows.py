"""A batch's rows, as files hold them, and its errors in groups."""

import json

import pytest

from lookahead.client import failures, rows
from lookahead.core.errors import UsageError
from lookahead.store.base import Ending, Run
from lookahead.store.endings import error_of

pytestmark = pytest.mark.quick


def filled(tmp_path, name, data, *args):
    (path := tmp_path / name).write_bytes(data if isinstance(data, bytes) else data.encode())
    template = rows.template_of(args)
    return [list(row.fill(template)) for row in rows.read(path, template)]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("rows.csv", 'city,days\nSão Paulo,1.10\n"Oslo, ""N""",007\n'),
        ("rows.CSV", '\ufeff\r\ncity , days\r\nSão Paulo,1.10\r\n,\r\n"Oslo, ""N""",007'),
        ("rows.csv", 'city;days;\rSão Paulo;1.10;\r"Oslo, ""N""";007;\r'),
        ("rows.csv", ',city,days\n0,São Paulo,1.10\n1,"Oslo, ""N""",007\n'),
        ("rows.csv", 'sep=,\nCity, DAYS\nSão Paulo, 1.10\n"Oslo, ""N""", "007"\n'),
        ("rows.tsv", 'city\tdays\nSão Paulo\t1.10\nOslo, "N"\t007\n'),
        ("rows.tsv", 'city\tdays\tlow, mean, high, sum\nSão Paulo\t1.10\t1, 2, 3, 6\nOslo, "N"\t007\t\n'),
        ("rows.csv", 'sep=|\ncity|days|a, b, c\nSão Paulo|1.10|1, 2, 3\nOslo, "N"|007|\n'),
        ("rows.jsonl", '{"city": "S\\u00e3o Paulo", "days": 1.10}\n\n{"days": "007", "city": "Oslo, \\"N\\""}'),
    ],
)
def test_fields_are_filled_in_as_they_were_written(tmp_path, name, text):
    assert filled(tmp_path, name, text, "{city}", "--days={days}") == [
        ["São Paulo", "--days=1.10"],
        ['Oslo, "N"', "--days=007"],
    ]


@pytest.mark.parametrize(
    ("name", "text", "whole"),
    [
        ("rows.txt", "a  b \r\n\n$(x); {y}\u2028z", ["a  b ", "$(x); {y}\u2028z"]),
        ("rows.jsonl", '"a b"\n{"n": [1, 2e3]}\nnull\n', ["a b", '{"n": [1, 2e3]}', "null"]),
        ("rows.csv", 'city\n"two\nlines"\n', ["two\nlines"]),
        ("rows.csv", "a,b\n1,2\n", ['{"a": "1", "b": "2"}']),
    ],
)
def test_the_whole_row_is_one_argument_and_comes_last_if_it_has_no_place(tmp_path, name, text, whole):
    assert filled(tmp_path, name, text, "{}", "-v") == [[row, "-v"] for row in whole]
    assert filled(tmp_path, name, text, "-v") == [["-v", row] for row in whole]


@pytest.mark.parametrize(
    ("name", "text", "arg", "values"),
    [
        ("r.csv", "Name, Vorname;Ort\r\nMeier, Anna;Bonn\r\n", "{Ort}", ["Bonn"]),
        ("r.csv", '"Customer\nname";City\r\nAnna;Oslo\r\n', "{customer name}", ["Anna"]),
        ("r.csv", "Frage\r\nWas, bitte?\r\n", "{Frage}", ["Was, bitte?"]),
        ("r.csv", "Name,Customer\u2019s city\nAnna,Oslo\n", "{Customer's city}", ["Oslo"]),
        ("r.tsv", 'sep=\t\nid\ttext\n1\t"if x:\n\ty"\n', "{text}", ["if x:\n\ty"]),
        ("r.tsv", 'id\ttext\n1\t"Great" is too much\n', "{text}", ['"Great" is too much']),
        ("r.tsv", 'id\ttext\n1\t"two\nlines"\n2\t"a\t""b"""\n', "{text}", ["two\nlines", 'a\t"b"']),
        ("r.tsv", "City, country\nOslo, Norway\n", "{}", ["Oslo, Norway"]),
    ],
)
def test_a_table_is_split_as_its_rows_show(tmp_path, name, text, arg, values):
    assert filled(tmp_path, name, text, arg) == [[value] for value in values]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (",score\nAnna,1\n", "'Anna' in a column with no name"),
        ("Our cities\n\ncity\nOslo\n", "seems to be a title"),
        ("city,days\nOslo,1\nLima,2\nTotal,3\n", "row 3 .* a row of totals"),
        ("city;cost\nOslo;1.000,50 kr\nLima;2,25 kr\nSum;1.002,75 kr\n", "row 3 .* a row of totals"),
        ('Our cities\n""\ncity\nOslo\n', "seems to be a title"),
        ("city,days,cost,note\nOslo,1,5,a\nLima,2,5,b\nRome,4,6,c\nYhteensä,7,16,\n", "row 4 .* a row of totals"),
        ("city,days,cost\n,-,$\nOslo,1,5\nLima,2,6\n", "row 1 .* a row of units"),
        ("city,distance\n,(km)\nOslo,1\n", "row 1 .* a row of units"),
        ("\ufeffcity,days\nOslo,1\n\ufeffcity,days\nLima,2\n", "row 2 .* names again"),
        ('id\ttext\n1\t"I left.\n2\tI came back."\n', "may enclose a field of several lines"),
        ("a,b;c\n1,2;3\n", "can be split at ',' or at ';'"),
        *((f"Our cities\ncity{mark}days\nOslo{mark}1\n", "begin the file with the columns' names") for mark in ",;\t"),
    ],
)
def test_a_table_that_could_be_misread_is_refused(tmp_path, text, message):
    with pytest.raises(UsageError, match=message):
        filled(tmp_path, "r.csv", text)


@pytest.mark.parametrize("cells", ["1 2 5", "0 0 0", "0 1 1", "v1 v2 v3"])
def test_a_firm_named_total_is_data(tmp_path, cells):
    text = "firm,mark\nEni,{}\nBP,{}\nTotal,{}\n".format(*cells.split())
    assert filled(tmp_path, "r.csv", text, "{firm}") == [["Eni"], ["BP"], ["Total"]]


@pytest.mark.parametrize(
    "text",
    [",NA,\nLima,2,b\nRome,3,c\nBonn,4,d", "Oslo,n/a,\nLima,2,b\nRome,3,c\nBonn,4,d", "A,1,a\nB,1,b\nC,1,c\nD,3,"],
)
def test_a_gap_or_a_sum_alone_leaves_a_row_data(tmp_path, text):
    assert len(filled(tmp_path, "r.csv", f"city,days,note\n{text}", "{city}")) == 4


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each has the shape of a row of data above")
@pytest.mark.parametrize("text", [",km,\nLima,2,b\nRome,3,c\nBonn,4,d", "A,1,a\nB,1,b\nC,1,c\nYhteensä,3,"])
def test_one_bare_unit_or_one_sum_is_refused(tmp_path, text):
    with pytest.raises(UsageError, match="a row of"):
        filled(tmp_path, "r.csv", f"city,days,note\n{text}", "{city}")


@pytest.mark.parametrize(
    "text",
    [
        "What is 2 + 2?,3,4,B\nWhat is 3 * 3?,9,6,A\nWhat is 8 / 2?,2,4,C",
        "What is 2 + 2?,4,4\nWho wrote Emma?,1,2",
        "Explain tides briefly\nWhy is the sky blue at noon?",
        "Oslo\nLima\nKansas City",
        "apple,red\npear,green",
        "1,Oslo\n2,Lima",
        "a@example.com\nb@example.com",
        "T-100,question,2024-01-01\nT-101,question,2024-01-02",
        "東京\n大阪",
        "Oslo",
        "1,Oslo,question\n2,Lima,answer",
        "alice@example.com,Alice,user\nbob@example.com,Bob,admin",
        "T-1,email,Cannot log in\nT-2,phone,Broken",
        "https://example.com,Home\nhttps://example.org,All about our team",
        "apple,3\nPear,4.5",
        "Ann,unknown\nBo,34",
    ],
)
def test_a_first_row_that_may_be_data_is_not_dropped(tmp_path, text):
    with pytest.raises(UsageError, match="may be data and not the columns' names"):
        filled(tmp_path, "r.csv", text)
    first = text.partition("\n")[0].partition(",")[0]
    found = rows.read(tmp_path / "r.csv", ("{1}",), "csv-no-header")
    assert len(found) == len(text.splitlines()) and found[0].args == {0: first}


@pytest.mark.parametrize(
    "text",
    [
        "City\nOslo\nLima",
        "Name,Ort\nAnna,Bonn\nUwe,Kiel",
        "fruit\nApple\nPear",
        "Frage\nWas ist das?\nWer war da?",
        "Ort,Tage\nBonn,1\nKiel,2",
        "Companies\nAcme\nInitech",
        "keywords\nred shoes\nblue hats",
        "firstName,lastName\nAnn,Lee\nBo,Ek",
        "col1,col2\na,b\nc,d",
        "Country,2020,2022\nNorway,1,2\nPeru,3,4",
        "Name,1,2,3\nAnn,5,4,4\nBo,3,5,2",
        "id,kind\n1,kind\n2,rude",
        "Timestamp,What did you like?\n2024-01-01,The food was good.\n2024-01-02,All of it.",
        "0,1\nOslo,5\nLima,7",
        "Timestamp,What is your name?\n2024-01-01,Anna\n2024-01-02,Uwe",
    ],
)
def test_a_header_that_stands_out_needs_no_word(tmp_path, text):
    assert len(filled(tmp_path, "r.csv", text)) == 2


def test_the_format_says_whether_there_is_a_header(tmp_path):
    (path := tmp_path / "r.csv").write_text("Ort;Land\nBonn;Hessen\n")
    assert [row.args[0] for row in rows.read(path, ("{}",), "csv-header")] == ['{"Ort": "Bonn", "Land": "Hessen"}']
    found = rows.read(path, ("{}",), "csv-no-header")
    assert [row.args[0] for row in found] == ['["Ort", "Land"]', '["Bonn", "Hessen"]']


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("r.jsonl", '[{"q": 1}, {"q": 2}]'),
        ("r.jsonl", '["Oslo", "Lima"]'),
        ("r.jsonl", '{"q": {"0": 1, "1": 2}, "a": {"0": 3, "1": 4}}'),
        ("r.jsonl", '{"q": [1, 2], "a": [3, 4]}'),
        ("r.jsonl", '{"version": 1, "data": [{"q": 1}, {"q": 2}]}'),
        ("r.jsonl", '{"questions": ["a", "b"]}'),
        ("r.YML", "- a\n- b\n"),
        ("r.txt", "- q: 1\r\n  a: 2\r\n"),
        ("r.txt", "cases:\n  - a\n"),
        ("r.txt", '[\n  {"q": 1},\n  {"q": 2}\n]'),
        ("r.txt", '["Oslo", "Lima"]'),
        ("r.txt", '{"data": [{"q": 1}, {"q": 2}]}'),
        ("r.txt", "[1, 2, 3]"),
        ("r.txt", "[\n" + "1,\n" * 30 + "2\n]"),
        ("r.txt", "[" + '{"q": 1},\n' * 30 + '{"q": 2}]'),
        ("r", '<?xml version="1.0"?>\n<rows/>'),
        ("r.txt", "| q | a |\n|---|---|\n| 1 | 2 |\n"),
    ],
)
def test_a_whole_document_is_not_run_as_rows(tmp_path, name, text):
    with pytest.raises(UsageError, match=r"seems to (be one .* document|hold a whole table)"):
        filled(tmp_path, name, text)
    assert rows.read(tmp_path / name, ("{}",), "lines")


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("r.jsonl", '{"messages": [{"role": "system"}, {"role": "user"}]}'),
        ("r.jsonl", '{"q": "a", "choices": [1, 2]}'),
        ("r.jsonl", "[1, 2]\n[3, 4]"),
        ("r.txt", '{"q": 1}\n{"q": 2}'),
        ("r.txt", "- milk\n- eggs"),
        ("r.txt", "Q: why?\nQ: how?"),
    ],
)
def test_rows_with_some_structure_are_no_document(tmp_path, name, text):
    assert filled(tmp_path, name, text) == [[line] for line in text.splitlines()]


def test_one_row_with_a_list_is_a_row_if_an_argument_names_a_plain_value(tmp_path):
    assert filled(tmp_path, "r.jsonl", '{"order": 7, "items": [{"sku": 1}, {"sku": 2}]}', "{order}") == [["7"]]


def test_what_python_writes_is_read_and_stored_as_valid_json(tmp_path):
    given = [{"q": "a", "score": float("nan"), "source": "cut \ud83d"}, {"q": "b", "score": float("inf")}]
    (path := tmp_path / "r.jsonl").write_text("\n".join(map(json.dumps, given)))
    for each in path, given:
        found = rows.read(each, ("{q} {score}",))
        assert [row.args[0] for row in found] == ["a NaN", "b Infinity"]
        assert json.loads(found[0].text.encode()) == given[0] | {"score": None}


@pytest.mark.parametrize("rest", ["", "sort,4,q3\n"])
def test_a_task_named_sum_is_data(tmp_path, rest):
    assert filled(tmp_path, "r.csv", f"task,id,q\nsort,1,q0\ncount,2,q1\nsum,3,q2\n{rest}", "{q}")[2] == ["q2"]


def test_a_subtotal_is_refused(tmp_path):
    with pytest.raises(UsageError, match=r"row 3 .* a row of totals"):
        filled(tmp_path, "r.csv", "city,days\nOslo,4\nLima,2\nSubtotal,6\nRome,1\n", "{city}")


def test_joined_files_give_the_rows_of_each(tmp_path):
    assert filled(tmp_path, "r.txt", "\ufeffOslo\n\ufeffLima\n") == [["Oslo"], ["Lima"]]


def test_a_prefixed_column_is_a_place_for_the_row(tmp_path):
    assert filled(tmp_path, "rows.csv", "dc:title,year\nEmma,1815\n", "{dc:title}") == [["Emma"]]


def test_other_braces_stay(tmp_path):
    args = '{"a": {"b": 1}}', "x{{2,3}}", "{{}}", '{"n": {n}}'
    assert filled(tmp_path, "r.jsonl", '{"n": 5}', *args) == [['{"a": {"b": 1}}', "x{2,3}", "{}", '{"n": 5}']]


@pytest.mark.parametrize(
    ("name", "data", "message"),
    [
        ("r.jsonl", '{"city": 1}\n\n{"city": 2\n', r"row 2 \(line 3\) of .* is not valid JSON"),
        ("r.jsonl", '{"city": 1}\n{"town": 2}\n', "row 2 of .* has no column 'city': it has 'town'"),
        ("r.jsonl", '{"city": "a\\u0000"}', "row 1 of .* has a NUL"),
        ("r.jsonl", '{"city": "\\ud800"}', "row 1 of .* has half of a character"),
        ("r.jsonl", '{"city": "%s"}' % ("x" * (1 << 20)), "row 1 of .* is too long"),
        ("r.csv", "citty\nOslo\n", r"row 1 \(line 2\) of .* did you mean {citty}"),
        ("r.json", '[{"city": "Oslo"}]', "give --format jsonl"),
        ("r.csv", "city,days\nOslo,1\nLima\n", r"row 2 \(line 3\) of .* has 1 fields, and the header names 2"),
        ("r.csv", "Our cities,\ncity,days\nOslo,1\n", "begin the file with the columns' names"),
        ("r.csv", 'city\nOslo\n"Lima\nKyoto\n', "row 2 .* is not valid CSV"),
        ("r.csv", "city,city\n1,2\n", "two columns named 'city'"),
        ("r.csv", "city\nOslo\nSão Paulo\n".encode("cp1252"), "row 2 .* is not UTF-8"),
        ("r.csv", "city\nOslo\n".encode("utf-16"), "row 1 .* is not UTF-8"),
        ("r.csv", "city\n", "has no rows below its header"),
        ("r.txt", "city\nOslo\n", "--format csv"),
    ],
    ids=lambda value: value[:20] if isinstance(value, str) else None,
)
def test_a_bad_row_is_refused_by_its_number(tmp_path, name, data, message):
    with pytest.raises(UsageError, match=message):
        filled(tmp_path, name, data, "{city}")


def exited(code, *args):
    return Run("-".join(args), "s.py", args, "finished", 1, 0.0, 1.0, Ending(code, None, {}))


@pytest.mark.parametrize(
    ("code", "stderr", "error"),
    [
        (0, "a warning\n", None),
        (1, "log\nTraceback (most recent call last):\n  File x\n    f()\nKeyError: 1\nmore\nbye\n", "KeyError: 1"),
        (1, "  + Exception Group Traceback (most recent call last):\n  |   File x\n  | Group: 2\n  +---\n", "Group: 2"),
        (2, "Traceback (most recent call last):\nCaught: 1\nusage: no such task\n\n", "usage: no such task"),
        (3, "", "it exited with 3"),
        (-11, "working\n", "signal 11 ended it"),
    ],
)
def test_a_runs_error_is_its_last_exception_or_its_last_line(code, stderr, error):
    assert error_of(exited(code), stderr.encode()) == error


def test_errors_that_differ_only_in_their_particulars_are_one_group():
    errors = [("Oslo", "ValueError: no map of Oslo"), ("a", "KeyError: 'x' in req_12ab"), ("b", "HTTP Error 429: no")]
    errors += [("Lima", "ValueError: no map of Lima"), ("c", "KeyError: 'y' in req_9f"), ("d", "HTTP Error 500: no")]
    groups = failures.group(failures.Failure(exited(1, arg), error) for arg, error in errors)
    assert [(group.runs, group.example) for group in groups] == [(2, "Oslo"), (2, "a"), (1, "b"), (1, "d")]


def test_a_table_is_not_taken_for_its_columns_names():
    import pandas

    table = pandas.DataFrame({"city": ["Oslo", "Lima"]})
    with pytest.raises(UsageError, match="to_dict"):
        rows.read(table, ("{}",))
    for each in table["city"], table.to_dict("records"):
        assert len(rows.read(each, ("{}",))) == 2


@pytest.mark.processes
def test_a_row_reaches_a_local_script_as_a_shell_would_pass_it_under_an_ascii_locale(scripts):
    (scripts.folder / "names.txt").write_bytes("Zoë\n".encode())
    script, locale = scripts.write("import sys\nprint(sys.argv[1])"), {"PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    done = scripts.cli("run", "--each", scripts.folder / "names.txt", script, env=locale | {"LC_ALL": "C"})
    assert (done.code, done.stdout) == (0, "Zoë\n")
