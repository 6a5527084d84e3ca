"""Runs each statement on both servers, classifies the pair of answers, and keeps the two databases equal.

A statement runs in a transaction or savepoint of its own on each side, and is kept only if both sides succeeded and
agreed. A write's answer includes its table's contents afterwards. So a difference is never the echo of an earlier one.
No rollback undoes a draw from a sequence, so those are put back by hand.

Whether SQL determines an answer is asked of PostgreSQL: the statement is run again with the rows of its tables and
subqueries in other orders, with other plans, and with the ties of its ORDER BY broken both ways.
Columns that never change must still agree.
"""

import re
from collections import Counter
from dataclasses import dataclass, replace
from decimal import Decimal

from . import catalogs, cloudberry, portable, rights
from .client import HANG, LOST, Answer
from .psql import words

SAME = "same answer"
SAME_ERROR = "same error"
REFUSED = "refused as unsupported, or beyond a documented limit"
LACKING = "refused for a function, type, setting, catalog or system column that Ledgerline lacks"
OTHER_ROWS = "DIFFERENT rows"
OTHER_CATALOG = "DIFFERENT rows, in a statement that reads the catalogs"
OTHER_SHAPE = "DIFFERENT names, types or tag"
ACCEPTED = "DIFFERENT: answered where PostgreSQL fails"
BLAMED = "DIFFERENT: blames a query that PostgreSQL answers"
OTHER_ERROR = "DIFFERENT SQLSTATE"
BROKEN = "DIFFERENT: internal error, crash or timeout"
UNDETERMINED = "not comparable: PostgreSQL's own answer changes with the plan or the order of rows; the stable columns agree"
ONLY_COUNT = "not comparable: PostgreSQL's own answer changes in every column; ONLY THE NUMBER OF ROWS was compared"
NOT_EVEN_COUNT = "not comparable: PostgreSQL's own number of rows changes; NO ROW was compared"
QUOTIENT = "not comparable: a numeric quotient or root, equal to 16 digits or 16 places"
FLOAT_SUM = "not comparable: an aggregate of floats, equal to 12 digits (5 for real)"
WITHOUT_TABLE = "not comparable: both fail, PostgreSQL for lack of something whose creation failed"
TOO_SLOW = "not comparable: PostgreSQL timed out"
TOO_COMPLEX = "not comparable: a regular expression is too large for PostgreSQL to compile; the answer is known to be right"
PRIVILEGED = "not comparable: needs a superuser in PostgreSQL"
IN_TRANSACTION = "not comparable: PostgreSQL does nothing CONCURRENTLY in the transaction that each statement gets here"
ONLY_OURS = "not comparable: reads a system relation that only Ledgerline has; NO ROW was compared"
PLAN = "not comparable: a function returns the text of a plan; NO ROW was compared"
OWN_COLUMNS = "not comparable: some columns read the clock, or the server's sizes, statistics or version; the others agree"
ONLY_OWN_COLUMNS = "not comparable: every column reads the clock, or the server's sizes, statistics or version; ONLY THE NUMBER OF ROWS was compared"
FETCH_MAY_FAIL = "not comparable: PostgreSQL fails on the same FETCH, with the same SQLSTATE, when the rows are in another order"
WITH_ALIASES = "once PostgreSQL's subqueries were given aliases"
WITH_ARRAY_KEYS = "once PostgreSQL's FULL JOIN on IS NOT DISTINCT FROM was written as an equality of arrays"
WITH_BARE_WINDOW = "once PostgreSQL's OVER (w) was written as OVER w"
# These excuse a column whose values differ. Random numbers need no excuse, since they change PostgreSQL's own answer.
CLOCK = r"'[^']*\b(?:now|today|tomorrow|yesterday)\b|\b(?:now|timeofday|(?:clock|statement|transaction)_timestamp)\s*\(|\b(?:current_date|current_time|localtime)(?:stamp)?\b"
INSTALLATION = r"\b(?:pg_(?:stat_get_\w+|\w+_size|backend_pid|relation_file\w+)|relpages|reltuples|relallvisible|relfilenode|version\s*\(|txid_\w+|pg_current_xact_id)"
# The columns of pg_stats, pg_statistic and pg_stat_*_tables that hold estimates and counts.
STATISTICS = r"\b(?:null_frac|avg_width|n_distinct|most_common_\w+|histogram_bounds|correlation|elem_count_histogram|sta(?:nullfrac|width|distinct|(?:kind|op|coll|numbers|values)\d)|n_(?:tup_\w+|\w+_tup|\w+_since_\w+)|(?:seq|idx)_(?:scan|tup_\w+)|last_\w*(?:vacuum|analyze)|\w*(?:vacuum|analyze)_count)\b"
TEXT_OF_PLAN = re.compile(r"'explain\b|\bexplain\s*\(", re.IGNORECASE)
UNKNOWN_TO_POSTGRESQL = re.compile(r'42601 syntax error|42704 unrecognized configuration|22023 unrecognized parameter "appendonly|42883 function (?:median|decode)\(')
TEMPORAL_TYPES = (1082, 1083, 1114, 1184, 1186, 1266)
CATALOG = re.compile(r"\b(?:pg_(?!typeof|catalog|temp|size_pretty|size_bytes)\w+|information_schema|reg(?:class|namespace))", re.IGNORECASE)
INEXACT_NUMERIC = re.compile(r"[/^]|\b(?:avg|stddev\w*|var_\w+|variance|sqrt|ln|log\w*|exp|pow\w*)\b", re.IGNORECASE)
FLOAT_AGGREGATE = re.compile(r"\b(?:sum|avg|stddev\w*|var_\w+|variance|corr|covar_\w+|regr_\w+)\b", re.IGNORECASE)
SYSTEM_COLUMNS = "ctid|xmin|xmax|cmin|cmax|tableoid"
FIRST_USER_OID = 16384
NUMERIC, REAL, DOUBLE = 1700, 700, 701
# What PostgreSQL would answer if it could compile the pattern. The first x* takes the x, and all the rest match nothing.
ANSWERS_BEYOND_POSTGRESQL = {"select 'x' ~ repeat('x*y*z*', 1000)": [(b"t",)]}
MAX_ROWS_CHECKED = 20_000
MAX_ROWS_CHECKED_AFTER_VALUES = 200
# Each is an order for the tables' rows, a direction in which to break ties, and plans to forbid.
VARIATIONS = [
    ("ctid DESC", None, []),
    ("random()", "ASC", ["hashagg", "hashjoin"]),
    ("random()", "DESC", ["sort", "mergejoin"]),
    ("ctid DESC", None, ["hashagg", "hashjoin"]),
    *[("random()", None, [])] * 4,
]


@dataclass
class Outcome:
    verdict: str
    detail: str = ""
    rewriting: str = ""
    """How the statement was changed so that PostgreSQL could run it."""
    theirs: Answer | None = None

    def heading(self):
        """What the statement is counted under."""
        return f"{self.verdict}, {self.rewriting}" if self.rewriting else self.verdict


class Pair:
    """A session on each server."""

    def __init__(self, ours, theirs, is_cloudberrys, tests_rights=False):
        self.tests_rights = tests_rights
        self.ours = ours
        self.theirs = theirs
        self.is_cloudberrys = is_cloudberrys
        # The tables with Greenplum's partitions, which are plain in PostgreSQL, and the names whose contents are not the same there.
        self.partitioned = set()
        self.unlike_postgresql = set()
        self.unlike_cloudberry = set()
        self.definitions = {}
        self.refused_names = set()
        # Each cursor's FETCH and MOVE statements so far.
        self.fetches = {}
        # Each sequence's `setval` as of before the statement.
        self.sequences = []
        system_relations = "SELECT relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace"
        our_relations, their_relations = ({name.decode() for (name,) in each.require(system_relations).rows} for each in (ours, theirs))
        self.relations_only_ours = our_relations - their_relations
        self.functions = {row[0].decode() for row in ours.require("SELECT DISTINCT proname FROM pg_proc").rows}

    def run(self, statement, expected=None):
        """`expected` is what Cloudberry's expected file shows."""
        if reason := (rights if self.tests_rights else portable).reason_not_to_run(statement.sql):
            self.follow_cloudberry(statement.sql, expected, False)
            return Outcome(f"not run: {reason}")
        our_sql, sql = portable.rewrite(statement.sql)
        if portable.controls_transaction(sql):
            return self.run_unguarded(sql)
        begin, keep, undo = brackets(self.ours)
        self.on_both(begin)
        self.theirs.require("SAVEPOINT unchanged")
        self.sequences = [] if self.tests_rights else state_of_sequences(self.theirs)
        ours = answer_of(self.ours, our_sql, statement.data)
        outcome = self.compare(ours, our_sql, sql, statement.data)
        is_kept = outcome.verdict in (SAME, QUOTIENT, FLOAT_SUM)
        if self.is_greenplums_own(our_sql, outcome):
            if not is_kept:
                self.theirs.require("ROLLBACK TO unchanged")
            outcome = self.judge_by_cloudberry(our_sql, ours, outcome, expected)
            if not is_kept and not ours.error and outcome.verdict in (cloudberry.SAME, cloudberry.DIVERGED, cloudberry.UNRECORDED):
                is_kept = True
                self.keep_without_postgresql(sql, statement.data)
        elif is_kept and (name := portable.defined_name(sql)):
            self.unlike_postgresql.discard(name)
        self.follow_cloudberry(our_sql, expected, is_kept)
        try:
            self.on_both(keep if is_kept else undo)
        except ConnectionError as error:
            raise ConnectionError(f"{outcome.detail} {error}") from None
        if not is_kept:
            for client in self.ours, self.theirs:
                self.put_back_sequences(client)
        name = portable.defined_name(sql)
        if name and is_kept:
            self.definitions[name] = sql
            self.fetches.pop(name, None)
            self.refused_names.discard(name)
        elif name and name not in self.definitions:
            self.refused_names.add(name)
        altered = re.match(r"alter\s+table\s+(\w+)\s+add\b", sql.lower())
        if is_kept and altered and altered[1] in self.definitions and re.search(CLOCK, sql, re.IGNORECASE):
            self.definitions[altered[1]] += f"\n{sql}"
        if not is_kept and outcome.verdict not in (UNDETERMINED, ONLY_COUNT, NOT_EVEN_COUNT):
            self.forget_untransactional(sql, name in self.refused_names)
        return outcome

    def is_greenplums_own(self, sql, outcome):
        """Whether PostgreSQL lacks the statement's grammar, function or setting, or has its tables in another form."""
        if not self.is_cloudberrys or outcome.verdict in (REFUSED, LACKING, BROKEN, TOO_SLOW, PLAN):
            return False
        is_unknown = UNKNOWN_TO_POSTGRESQL.match(str(outcome.theirs))
        # Greenplum names a table's partitions, which PostgreSQL has not got.
        is_unknown = is_unknown or self.partitioned and outcome.theirs.error == "42P01"
        if is_unknown and outcome.verdict != SAME_ERROR or portable.makes_greenplums_partitions(sql):
            return True
        stands_alone = re.match(rf"(?is){portable.CREATE}table\b(?!.*\b(?:as|like|of)\b)", sql)
        return not stands_alone and bool(self.names_used(sql) & (self.partitioned | self.unlike_postgresql))

    def names_used(self, sql):
        text = self.with_definitions(sql)
        known = self.partitioned | self.unlike_postgresql | self.unlike_cloudberry
        return cloudberry.roots(text) | (cloudberry.matching_names(sql, known) if CATALOG.search(text) else set())

    def judge_by_cloudberry(self, sql, ours, outcome, expected):
        """PostgreSQL's verdict on rows stands if it has the same rows to go by. It cannot tell whether a statement should fail."""
        text = self.with_definitions(sql)
        names = self.names_used(sql) - {portable.defined_name(sql)}
        has_rows = not ours.error and not outcome.theirs.error
        knows_rows = not names & self.unlike_postgresql and not CATALOG.search(text) and "tableoid" not in names and not re.search(r"(?i)\bonly\b", sql)
        agrees = outcome.verdict in (SAME, SAME_ERROR) or has_rows and not outcome.verdict.startswith("DIFFERENT")
        if has_rows and knows_rows and not agrees:
            return outcome
        if not expected or names & self.unlike_cloudberry:
            return outcome if agrees else Outcome(cloudberry.DIVERGED if expected else cloudberry.UNRECORDED, outcome.detail)
        if ours.error and self.is_lacking(ours):
            return Outcome(LACKING, outcome.detail)
        if agrees and bool(ours.error) == bool(expected.error):
            return outcome
        if not ours.error and not expected.error and TEXT_OF_PLAN.search(text) and expected.count is not None:
            return Outcome(PLAN)
        return Outcome(*cloudberry.compare(expected, ours))

    def keep_without_postgresql(self, sql, data):
        """PostgreSQL does what it can of a statement that is kept here, so that names come and go on both."""
        if self.theirs.ask(sql, data).error:
            self.theirs.require("ROLLBACK TO unchanged")
        # A new partition or index changes no row.
        if not re.match(rf"(?is){portable.CREATE}index\b|alter\s+table\b[^;]*\b(?:add|split)\s+(?:default\s+)?partition\b", sql):
            self.unlike_postgresql |= cloudberry.changed_names(sql)
        definitions = self.with_definitions(sql).removeprefix(sql)
        if re.search(rf"(?is){portable.CREATE}function.*\b(?:insert|update|delete|create\s+(?:temp\w*\s+)?table)\b", definitions):
            tables = cloudberry.roots(" ".join(cloudberry.CHANGED_NAME.findall(definitions)))
            self.unlike_postgresql |= tables | words(sql + definitions) & self.definitions.keys()

    def follow_cloudberry(self, sql, expected, is_kept):
        """Notes which names no longer stand for what they do in the expected file."""
        changed = cloudberry.changed_names(sql)
        name = portable.defined_name(sql)
        if name and is_kept:
            self.unlike_cloudberry.discard(name)
            self.partitioned.discard(name)
            if portable.makes_greenplums_partitions(sql):
                self.partitioned.add(name)
                self.unlike_postgresql.discard(name)
        is_kept_there = not expected.error if expected else is_kept or not re.match(r"(?i)drop\b", sql)
        if is_kept != is_kept_there or is_kept and cloudberry.roots(sql) & self.unlike_cloudberry:
            self.unlike_cloudberry |= changed
        if is_kept and re.search(r"(?i)\brename\s+to\b", sql) and changed & self.partitioned:
            self.partitioned |= changed

    def put_back_sequences(self, client):
        if not self.sequences:
            return
        begin, keep, undo = brackets(client)
        for sql in self.sequences:
            client.require(begin)
            client.require(undo if client.ask(sql).error else keep)

    def forget_untransactional(self, sql, is_new):
        """A rollback undoes neither a PREPARE nor a FETCH, so one that went wrong ends its statement or cursor."""
        if re.match(r"(?i)(?:fetch|move)\b", sql):
            name = sql.split()[-1].lower()
            command = f"CLOSE {name}"
        elif re.match(r"(?i)prepare\b", sql) and is_new:
            name = portable.defined_name(sql)
            command = f"DEALLOCATE {name}"
        else:
            return
        self.refused_names.add(name)
        for client in self.ours, self.theirs:
            begin, _, undo = brackets(client)
            client.require(begin)
            client.ask(command)
            client.require(undo)

    def on_both(self, sql):
        self.ours.require(sql)
        self.theirs.require(sql)

    def run_unguarded(self, sql):
        """For statements that cannot run inside a savepoint. If one fails, both transactions end."""
        ours = self.ours.ask(sql)
        outcome = self.refusal(ours) or self.judge(sql, ours, self.theirs.ask(sql))
        if ours.error or self.ours.status() != self.theirs.status():
            self.on_both("ROLLBACK")
        return outcome

    def compare(self, ours, our_sql, sql, data):
        if refusal := self.refusal(ours):
            return refusal
        theirs = answer_of(self.theirs, sql, data)
        rewriting = ""
        # Ledgerline follows PostgreSQL 16 here. Version 15 points at each subquery that lacks an alias.
        while theirs.error == "42601" and theirs.message.endswith(" in FROM must have an alias"):
            self.theirs.require("ROLLBACK TO unchanged")
            sql = portable.with_alias(sql, theirs.position - 1)
            rewriting = WITH_ALIASES
            theirs = answer_of(self.theirs, sql, data)
        if theirs.error == "0A000" and theirs.message.startswith("FULL JOIN is only supported"):
            self.theirs.require("ROLLBACK TO unchanged")
            sql = portable.with_array_keys(sql)
            rewriting = WITH_ARRAY_KEYS
            theirs = answer_of(self.theirs, sql, data)
        # Ledgerline follows Greenplum here.
        if theirs.error == "42P20" and theirs.message.endswith("because it has a frame clause"):
            self.theirs.require("ROLLBACK TO unchanged")
            sql = re.sub(r"(?i)\bover\s*\(\s*(\w+)\s*\)", r"OVER \1", sql)
            rewriting = WITH_BARE_WINDOW
            theirs = answer_of(self.theirs, sql, data)
        if not theirs.error:
            theirs = self.error_in_distribution(our_sql) or theirs
        return replace(self.compare_answers(sql, data, ours, theirs), rewriting=rewriting, theirs=theirs)

    def error_in_distribution(self, our_sql):
        """PostgreSQL has made the table without its DISTRIBUTED BY, and now judges that clause's list of columns.

        As in Cloudberry, a name that is repeated is reported before one that the table lacks.
        """
        columns = portable.distribution_columns(our_sql)
        if not columns:
            return None
        table = portable.written_table(our_sql)
        self.theirs.require("SAVEPOINT distribution")
        answer = self.theirs.ask(f"CREATE TABLE pg_temp.distribution_columns ({', '.join(f'{name} int' for name in columns)})")
        if not answer.error:
            answer = self.theirs.ask(f"SELECT {', '.join(f'new.{name}' for name in columns)} FROM {table} AS new LIMIT 0")
        self.theirs.require("ROLLBACK TO distribution; RELEASE distribution")
        return answer if answer.error else None

    def compare_answers(self, sql, data, ours, theirs):
        outcome = self.judge(sql, ours, theirs)
        if re.match(r"(?i)(?:fetch|move)\b", sql):
            fetches = self.fetches.setdefault(sql.split()[-1].lower(), [])
            fetches.append(sql)
            if outcome.verdict == BLAMED and self.could_fail_to_fetch(fetches, ours.error):
                return Outcome(FETCH_MAY_FAIL, outcome.detail)
        if outcome.verdict != OTHER_ROWS:
            return outcome
        text = self.with_definitions(sql)
        if TEXT_OF_PLAN.search(text):
            return Outcome(PLAN, outcome.detail)
        columns = [column for column in range(len(theirs.columns)) if not self.is_each_servers_own(sql, theirs, column)]
        if len(columns) < len(theirs.columns) and ours.tag == theirs.tag:
            if compare_rows(text, projection(ours, columns), projection(theirs, columns), False):
                return Outcome(OWN_COLUMNS if columns else ONLY_OWN_COLUMNS, outcome.detail)
        if CATALOG.search(text):
            rule = catalogs.explaining_rule(self, sql, ours, theirs)
            return Outcome(rule or OTHER_CATALOG, outcome.detail)
        return Outcome(self.compare_where_determined(sql, data, ours, theirs), outcome.detail)

    def is_each_servers_own(self, sql, answer, column):
        """Whether a column shows the clock, a size or a statistic, as its values, its name or its expression says."""
        name, oid = answer.columns[column]
        is_moment = oid in TEMPORAL_TYPES or any(re.match(rb"\d{4}-\d\d-\d\d \d\d:", row[column] or b"") for row in answer.rows)
        if is_moment and re.search(CLOCK, self.with_definitions(sql), re.IGNORECASE):
            return True
        outputs = portable.outputs(sql)
        expression = self.with_definitions(outputs[column]) if len(outputs) == len(answer.columns) else ""
        # A view's text does not change with the clock that the view reads.
        return "pg_get_viewdef" not in expression and bool(re.search(f"{CLOCK}|{INSTALLATION}|{STATISTICS}", f"{name} {expression}", re.IGNORECASE))

    def refusal(self, ours):
        if ours.error in ("0A000", "53200") or ours.error.startswith("54") or ours.message == "value overflows numeric format":
            return Outcome(REFUSED, str(ours))
        return None

    def is_lacking(self, ours):
        if function := re.match(r'function (?:\w+\.)?"?(\w+)', ours.message):
            return ours.error == "42883" and function[1] not in self.functions
        if ours.error == "42703":
            return bool(re.search(rf"\b(?:{SYSTEM_COLUMNS})\b", ours.message))
        return ours.error == "42704" or (ours.error == "42P01" and bool(re.search(r"pg_|gp_|information_schema", ours.message)))

    def judge(self, sql, ours, theirs):
        detail = f"Ledgerline: {ours}\nPostgreSQL: {theirs}"
        is_broken = ours.error in (HANG, LOST) or ours.error[:2] in ("XX", "57", "58", "08", "40")
        if theirs.error == "57014" and (ours.error == "57014" or not is_broken):
            return Outcome(TOO_SLOW)
        if is_broken:
            return Outcome(BROKEN, detail)
        if not ours.error and theirs.message.endswith("regular expression is too complex") and has_known_answer(sql, ours):
            return Outcome(TOO_COMPLEX, detail)
        if ours.error and ours.error == theirs.error:
            return Outcome(SAME_ERROR, detail)
        if ours.error and theirs.error in ("42P01", "3F000", "26000", "34000") and words(theirs.message) & self.refused_names:
            return Outcome(WITHOUT_TABLE, detail)
        missing = re.fullmatch(r'relation "(?:pg_catalog\.)?(\w+)" does not exist', theirs.message)
        if not ours.error and missing and missing[1] in self.relations_only_ours:
            return Outcome(ONLY_OURS, detail)
        if theirs.error == "25001" and "concurrently" in words(sql):
            return Outcome(IN_TRANSACTION, detail)
        if theirs.error == "42501" and not self.tests_rights:
            return Outcome(PRIVILEGED, detail)
        if self.is_lacking(ours):
            return Outcome(LACKING, detail)
        if ours.error or theirs.error:
            return Outcome(ACCEPTED if not ours.error else OTHER_ERROR if theirs.error else BLAMED, detail)
        if ours.columns != theirs.columns or ours.tag.rstrip("0123456789") != theirs.tag.rstrip("0123456789"):
            return Outcome(OTHER_SHAPE, detail)
        verdict = compare_rows(self.with_definitions(sql), ours, theirs, self.is_ordered(sql))
        if verdict and ours.tag == theirs.tag:
            return Outcome(verdict)
        return Outcome(OTHER_ROWS, describe_rows(ours, theirs))

    def query_behind(self, sql):
        """The query of the cursor that a FETCH reads; otherwise the statement itself."""
        if re.match(r"(?i)fetch\b", sql):
            declaration = self.definitions.get(sql.split()[-1].lower(), "")
            return re.split(r"(?i)\bfor\b", declaration, maxsplit=1)[-1].strip()
        return sql

    def is_ordered(self, sql):
        return not portable.written_table(sql) and portable.is_ordered(self.query_behind(sql))

    def with_definitions(self, sql):
        """The statement, and those that made the tables, views, cursors and prepared statements that it uses."""
        texts = [sql]
        seen = set()
        for text in texts:
            names = (words(text) & self.definitions.keys()) - seen
            seen |= names
            texts += [self.definitions[name] for name in names]
        return "\n".join(texts)

    def compare_where_determined(self, sql, data, ours, theirs):
        text = self.with_definitions(sql)
        query = self.query_behind(sql)
        variants = list(self.variants(query, data, text, len(theirs.columns)))
        if query != sql:
            agrees = ours.tag == theirs.tag and could_be_fetched(ours.rows, [variant.rows for variant in variants])
            return UNDETERMINED if agrees else OTHER_ROWS
        if any(variant.tag != theirs.tag for variant in variants):
            return NOT_EVEN_COUNT
        if ours.tag != theirs.tag:
            return OTHER_ROWS

        def agree(columns, other, is_ordered):
            return compare_rows(text, projection(other, columns), projection(theirs, columns), is_ordered)

        def stable_columns(is_ordered):
            stable = []
            for column in range(len(theirs.columns)):
                if all(agree(stable + [column], variant, is_ordered) for variant in variants):
                    stable.append(column)
            return stable

        stable = {is_ordered: stable_columns(is_ordered) for is_ordered in {False, self.is_ordered(sql)}}
        if not all(agree(columns, ours, is_ordered) for is_ordered, columns in stable.items()):
            return OTHER_ROWS
        return UNDETERMINED if any(stable.values()) else ONLY_COUNT

    def variants(self, sql, data, text, columns):
        """PostgreSQL's answers under each of VARIATIONS."""
        for direction in self.variations(text):
            is_query = re.match(r"(?i)\(|select|with|values|table", sql)
            varied = portable.with_random_ties_in_frames(portable.with_random_numbering(sql))
            varied = portable.with_subqueries_shuffled(varied)
            if direction and is_query:
                varied = portable.with_ties_broken(varied, columns, direction)
            variant = answer_of(self.theirs, varied, data)
            if not variant.error:
                yield variant

    def could_fail_to_fetch(self, fetches, error):
        """Whether, under one of VARIATIONS, the last of a cursor's fetches is the first to fail in PostgreSQL, with this error."""
        query = self.query_behind(fetches[-1])
        outcomes = []
        for _ in self.variations(self.with_definitions(query)):
            commands = [f"DECLARE varied CURSOR FOR {query}"] + [f"{fetch.rsplit(maxsplit=1)[0]} varied" for fetch in fetches]
            outcomes.append([self.theirs.ask(command).error for command in commands])
        return [""] * len(fetches) + [error] in outcomes

    def variations(self, text):
        """Puts PostgreSQL into each of VARIATIONS in turn, and yields the direction in which to break ties."""
        theirs = self.theirs
        theirs.require("ROLLBACK TO unchanged")
        tables = theirs.require("SELECT oid::regclass, relname FROM pg_class WHERE relkind = 'r' AND relowner <> 10").rows
        named = words(text)
        tables = [table.decode() for table, name in tables if name.decode().lower() in named]
        for seed, (order, direction, forbidden) in enumerate(VARIATIONS):
            theirs.require(f"SELECT setseed(0.{seed})")
            for table in tables:
                theirs.require("SAVEPOINT shuffled")
                gone = f"WITH gone AS (DELETE FROM {table} AS whole_row RETURNING ctid, whole_row)"
                if theirs.ask(f"{gone} INSERT INTO {table} SELECT (whole_row).* FROM gone ORDER BY {order}").error:
                    theirs.require("ROLLBACK TO shuffled")
            for plan in forbidden:
                theirs.require(f"SET LOCAL enable_{plan} = off")
            self.put_back_sequences(theirs)
            yield direction
            theirs.require("ROLLBACK TO unchanged")


def state_of_sequences(client):
    states = []
    mine = "relkind = 'S' AND relowner <> 10 AND NOT pg_is_other_temp_schema(relnamespace)"
    for (name,) in client.require(f"SELECT oid::regclass FROM pg_catalog.pg_class WHERE {mine}").rows:
        name = name.decode()
        call = f"format('SELECT setval(%L, %s, %L)', $name${name}$name$, last_value, is_called)"
        states.append(client.require(f"SELECT pg_catalog.{call} FROM {name}").rows[0][0].decode())
    return states


def has_known_answer(sql, answer):
    return answer.rows == ANSWERS_BEYOND_POSTGRESQL.get(sql.strip().removesuffix(";"))


def could_be_fetched(rows, results):
    """Whether a cursor's results vary, and these rows are among them."""
    return any(result != results[0] for result in results) and any(Counter(rows) <= Counter(result) for result in results)


def brackets(client):
    """The commands that begin, keep and undo one statement's work."""
    if client.is_idle():
        return "BEGIN", "COMMIT", "ROLLBACK"
    return "SAVEPOINT compared", "RELEASE compared", "ROLLBACK TO compared; RELEASE compared"


def answer_of(client, sql, data):
    """A write that returns no rows answers with those of its table, unless they are many."""
    answer = client.ask(sql, data)
    answer.columns = with_type_names(client, answer.columns)
    table = portable.written_table(sql)
    if table and not answer.error and not answer.columns:
        if re.match(r"(?i)create\s+table\s+pg_\w+\s", sql):
            # Its bare name may be that of a catalog.
            table = f"public.{table}"
        most = MAX_ROWS_CHECKED if data or words(sql) & {"select", "update", "delete"} else MAX_ROWS_CHECKED_AFTER_VALUES
        # The writer may not be allowed to read the table, or all of its rows.
        is_another_role = client.require("SELECT current_user <> 'ledgerline'").rows == [(b"t",)]
        if is_another_role:
            client.require("SAVEPOINT as_writer; RESET SESSION AUTHORIZATION; RESET ROLE")
        contents = client.ask(f"SELECT * FROM {table} LIMIT {most + 1}")
        if is_another_role:
            client.require("ROLLBACK TO as_writer; RELEASE as_writer")
        if contents.error:
            return contents
        answer.is_of_written_table = True
        answer.columns = with_type_names(client, contents.columns)
        answer.rows = contents.rows if len(contents.rows) <= most else []
    return answer


def with_type_names(client, columns):
    return [(name, oid if oid < FIRST_USER_OID else type_name(client, oid)) for name, oid in columns]


def type_name(client, oid):
    """Each server numbers its tables, and so their row types, in its own way."""
    return client.require(f"SELECT {oid}::regtype").rows[0][0].decode()


def projection(answer, columns):
    return Answer(columns=[answer.columns[each] for each in columns], rows=[tuple(row[each] for each in columns) for row in answer.rows])


def compare_rows(sql, ours, theirs, is_ordered):
    """SAME, or the rule by which the rows count as equal, or None."""
    if ours.rows == theirs.rows if is_ordered else Counter(ours.rows) == Counter(theirs.rows):
        return SAME
    tolerances = {NUMERIC: Decimal("1e-15")} if INEXACT_NUMERIC.search(sql) else {}
    if FLOAT_AGGREGATE.search(sql):
        tolerances |= {REAL: Decimal("1e-5"), DOUBLE: Decimal("1e-12")}
    types = [oid for _, oid in theirs.columns]
    if len(ours.rows) != len(theirs.rows) or not tolerances.keys() & set(types):
        return None

    def rounded(row):
        return [(value is None, f"{float(value) + 0:.5e}".encode() if value and oid in tolerances else value) for value, oid in zip(row, types)]

    verdict = SAME
    for our_row, their_row in zip(*(answer.rows if is_ordered else sorted(answer.rows, key=rounded) for answer in (ours, theirs))):
        for our_value, their_value, oid in zip(our_row, their_row, types):
            if our_value != their_value:
                if oid not in tolerances or not is_close(our_value, their_value, tolerances[oid]):
                    return None
                # A short numeric was not rounded for lack of room, so it must be the same to its last zero.
                if oid == NUMERIC and len(their_value) <= 16:
                    return None
                verdict = QUOTIENT if oid == NUMERIC else FLOAT_SUM
    return verdict


def is_close(ours, theirs, tolerance):
    if ours is None or theirs is None:
        return False
    ours = Decimal(ours.decode())
    theirs = Decimal(theirs.decode())
    return ours.is_finite() and theirs.is_finite() and abs(ours - theirs) <= max(abs(theirs) * tolerance, Decimal("1e-16"))


def describe_rows(ours, theirs):
    only_ours = list(Counter(ours.rows) - Counter(theirs.rows))
    only_theirs = list(Counter(theirs.rows) - Counter(ours.rows))
    if not only_ours and not only_theirs:
        pairs = [pair for pair in zip(ours.rows, theirs.rows) if pair[0] != pair[1]]
        return f"{ours.tag} against {theirs.tag}; the order differs first at {pairs[:1]}"
    return f"Ledgerline: {ours.tag}, with {str(only_ours[:3])[:600]}\nPostgreSQL: {theirs.tag}, with {str(only_theirs[:3])[:600]}"
