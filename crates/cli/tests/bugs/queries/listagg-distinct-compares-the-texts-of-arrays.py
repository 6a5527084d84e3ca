"""`listagg(DISTINCT)` lists equal values apart if they are arrays, or if its delimiter is a column.

Promise: docs/warehouse-sql.md calls it `string_agg` of any type, whose DISTINCT keeps one of each pair of a value and a delimiter.
Cause: in those calls the values became text before they were compared.
"""

import rig

# Any of the equal spellings may be kept, so their zeros are dropped.
EXPECTED = {
    "listagg(DISTINCT a, ';') FROM (VALUES (ARRAY[1.0]), (ARRAY[1]), (NULL), ('{}'), (ARRAY[2])) v(a)": "{};{1};{2}",
    "listagg(DISTINCT a, ';') WITHIN GROUP (ORDER BY a DESC) FROM (VALUES (ARRAY[9.0]), (ARRAY[9]), (ARRAY[11])) v(a)": "{11};{9}",
    "listagg(DISTINCT a) FROM (VALUES (ARRAY['1'::jsonb]), (ARRAY['1.0'::jsonb])) v(a)": "{1}",
    "listagg(DISTINCT (n, 2)) FROM (VALUES (1), (1.0)) v(n)": "(1,2)",
    "listagg(DISTINCT n, d) FROM (VALUES (1, ';'), (1.0, ';'), (2, '+'), (2.0, '-'), (3, NULL), (NULL, '!')) v(n, d)": "1+2-23",
    "listagg(DISTINCT n, d) WITHIN GROUP (ORDER BY n DESC) FROM (VALUES (1, ';'), (1.0, ';'), (2, ';'), (NULL, '!')) v(n, d)": "2;1",
    "listagg(DISTINCT n, d) FROM (VALUES (NULL::numeric, ';')) v(n, d)": None,
    "listagg(DISTINCT floor(random() * 2)) FROM generate_series(1, 200)": "0,1",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    got = {query: rig.attempt(db, f"SELECT replace((SELECT {query}), '.0', '')") for query in EXPECTED}
    wrong = {query: answer for query, answer in got.items() if answer != [(EXPECTED[query],)]}
    rig.verdict(wrong, f"wrong answers: {wrong}")
