"""What the words of an SQL statement say about the columns that it needs."""

import pytest

from lookahead.shadow.models import sql

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    ("statement", "reads", "looks_inside"),
    [
        ("select id, body from jobs where id > 3", False, False),
        ("select label from other", False, False),
        ("select count(*) from jobs", False, False),
        ("select id from jobs where body = 'label'", False, False),
        ("insert into jobs (id, label) values (?, ?)", False, False),
        ("update jobs set label = :label where id = :id", False, False),
        ("SELECT * FROM jobs", True, False),
        ('select j.id, j."label" from jobs j order by id', True, False),
        ("select id from jobs where label is null", True, False),
        ("select distinct label from jobs", True, True),
        ("select max(label) from jobs", True, True),
        ("select * from jobs order by label", True, True),
        ("update jobs set label = label || ?", True, True),
        ("delete from jobs where label = ?", True, True),
    ],
)
def test_use_of_a_column(statement, reads, looks_inside):
    assert (sql.reads(statement, "jobs", "label"), sql.looks_inside(statement, "jobs", "label")) == (
        reads,
        looks_inside,
    )


@pytest.mark.parametrize(
    ("statement", "changed", "destinations"),
    [
        ("insert into jobs values (?, '?', ?)", [("jobs", "")], {0: "id", 1: "label"}),
        ("INSERT OR REPLACE INTO jobs (label, id) VALUES (:a, max(:b, 1))", [("jobs", "")], {"a": "label"}),
        ("update jobs set body = 'x', label = ? where id = ?", [("jobs", "body"), ("jobs", "label")], {0: "label"}),
        ("update jobs set id = id + ?", [("jobs", "id")], {}),
        ("delete from jobs where label = ?", [("jobs", "")], {}),
    ],
)
def test_changes(statement, changed, destinations):
    assert (sql.changed(statement), sql.destinations(statement, ["id", "body", "label"])) == (changed, destinations)
