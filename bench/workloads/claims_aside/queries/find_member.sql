-- A search by the start of a surname, with each match's latest contact.
-- order: total
-- class: short
-- weight: 8
-- $name: harri | mcli | wila | garen | johno | anderber | nguel
-- $state: TX | FL | OH | GA
-- $born: 1945..1990
SELECT m.card_no, m.last_name || ', ' || m.first_name AS name, m.born, m.email, e.name AS employer,
       (SELECT max(n.written_at) FROM case_note n WHERE n.member_id = m.member_id) AS last_contact
FROM member m
LEFT JOIN employer e ON e.employer_id = m.employer_id
WHERE m.last_name ILIKE '${name}%' AND m.state = '${state}' AND extract(year FROM m.born) BETWEEN ${born} AND ${born} + 5
ORDER BY m.last_name, m.first_name, m.card_no
LIMIT 25;
