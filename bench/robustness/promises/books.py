"""The tables, the transactions that change them, and the one query that reads them all.

Each writer numbers its transactions, and each transaction puts its number in `audit_journal`, on every segment. Whatever
else it does has an *effect*: a known change to the count and the sum of that writer's rows in some table. So a read says
which transactions it saw, and all its other figures must be the sum of exactly their effects.
"""

from dataclasses import dataclass

MIN_JOURNAL_LINES = 64
ACCOUNTS = 64
SOURCE_ROWS = 60_000
# Enough to be stored as files, where small writes stay in a segment's log.
LARGE_BATCH = 20_000
BATCHES_KEPT = 4
MODULUS = 1_000_003

# These use BEGIN and COMMIT, and know what their rows hold. The first also changes definitions.
BOOKKEEPERS = range(3)
DEFINER = 0
# This one corrects scattered rows of the archive, so that its files gather deletes.
ARCHIVIST = 5
ARCHIVE_ROWS = 120_000
ARCHIVE_BATCHES = 6000
# With so many columns, in files of so few rows, what a segment knows of its files does not fit in memory. Each INSERT leaves a file on each segment.
PAGED_COLUMNS, PAGED_INSERT_ROWS = 400, 800

SCHEMA = f"""
    DROP VIEW IF EXISTS audit_latest;
    DROP TABLE IF EXISTS audit_journal, audit_entries, audit_accounts, audit_rates, audit_report, audit_source;
    CREATE TABLE audit_journal (writer int, serial int, line int) DISTRIBUTED BY (line);
    CREATE TABLE audit_entries (writer int, serial int, amount bigint, memo text) DISTRIBUTED BY (amount);
    CREATE TABLE audit_accounts (writer int, id bigint) DISTRIBUTED BY (id);
    CREATE TABLE audit_rates (writer int, rate bigint) DISTRIBUTED REPLICATED;
    CREATE TABLE audit_report (amount bigint) DISTRIBUTED BY (amount);
    CREATE TABLE audit_source (n bigint, memo text) DISTRIBUTED BY (n);
    CREATE VIEW audit_latest AS SELECT 0 AS serial;
    INSERT INTO audit_source SELECT n, md5(n::text) FROM generate_series(1, {SOURCE_ROWS}) n;
    INSERT INTO audit_accounts SELECT w, id FROM generate_series(0, {BOOKKEEPERS[-1]}) w, generate_series(1, {ACCOUNTS}) id;
    INSERT INTO audit_rates SELECT w, 0 FROM generate_series(0, {BOOKKEEPERS[-1]}) w"""


def archive(is_paged):
    padding = "".join(f", (n / 50000 + {column})::int AS c{column}" for column in range(PAGED_COLUMNS * is_paged))
    query = f"SELECT n, n % {ARCHIVE_BATCHES} AS batch, 0::bigint AS amount{padding} FROM generate_series({{}}, {{}}) n"
    size = PAGED_INSERT_ROWS if is_paged else ARCHIVE_ROWS
    first, *others = (query.format(start + 1, start + size) for start in range(0, ARCHIVE_ROWS, size))
    inserts = "".join(f"; INSERT INTO audit_archive {rows}" for rows in others)
    return f"DROP TABLE IF EXISTS audit_archive; CREATE TABLE audit_archive AS {first} DISTRIBUTED BY (n){inserts}"


OPENING_TOTALS = {f"accounts {writer}": [ACCOUNTS, ACCOUNTS * (ACCOUNTS + 1) // 2] for writer in BOOKKEEPERS}
OPENING_TOTALS |= {f"rates {writer}": [ACCOUNTS, 0] for writer in BOOKKEEPERS}
OPENING_TOTALS |= {f"archive {ARCHIVIST}": [ARCHIVE_ROWS, 0]}

# Journal rows are runs of serials that look alike. The replicated table is joined, so that every segment's copy is read.
EVERYTHING = f"""
    SELECT 'journal', writer, lines, total, min(serial), max(serial) FROM (
        SELECT *, serial - row_number() OVER (PARTITION BY writer, lines, total ORDER BY serial) AS run FROM (
            SELECT writer, serial, count(*) AS lines, sum(line) AS total FROM audit_journal GROUP BY writer, serial) j) r
        GROUP BY writer, lines, total, run
    UNION ALL SELECT 'entries', writer, count(*), sum(amount), 0, 0 FROM audit_entries WHERE length(memo) = 32 GROUP BY writer
    UNION ALL SELECT 'accounts', writer, count(*), sum(id), 0, 0 FROM audit_accounts GROUP BY writer
    UNION ALL SELECT 'rates', writer, count(*), sum(rate), 0, 0 FROM audit_rates JOIN audit_accounts USING (writer) GROUP BY writer
    UNION ALL SELECT 'report', {DEFINER}, count(*), coalesce(sum(amount), 0), 0, 0 FROM audit_report
    UNION ALL SELECT 'archive', {ARCHIVIST}, count(*), sum(amount), 0, 0 FROM audit_archive WHERE n > 0
    UNION ALL SELECT 'latest', {DEFINER}, 0, serial, 0, 0 FROM audit_latest"""

# How many lines it takes for a journal entry to reach every segment.
JOURNAL_LINES = f"SELECT greatest(max(first), {MIN_JOURNAL_LINES}) FROM (SELECT min(n) AS first FROM audit_source GROUP BY gp_segment_id) s"
# Needs no segment, so nothing but the coordinator's own check keeps it fresh.
LATEST = "SELECT serial FROM audit_latest"
# Many times what a coordinator holds back.
STREAM = "SELECT n, repeat(memo, 4) FROM audit_source"
# The same rows, which cross between segments while the client is reading them.
SHUFFLED_STREAM = "SELECT a.n, repeat(a.memo, 4) FROM audit_source a JOIN audit_source b ON a.n + 1 = b.n + 1"
# Each table's distribution key. Its rows came by INSERT, COPY and UPDATE, and must all lie where a numeric of that value would.
KEYS = {"audit_journal": "line", "audit_entries": "amount", "audit_accounts": "id", "audit_archive": "n"}


@dataclass
class Statement:
    sql: str
    rows: int | None = None  # what its command tag must say
    data: str | None = None  # for COPY


def journal_entry(writer, serial, lines, by_copy=False):
    if by_copy:
        data = "".join(f"{writer}\t{serial}\t{line}\n" for line in range(1, lines + 1))
        return Statement("COPY audit_journal FROM STDIN", lines, data)
    return Statement(f"INSERT INTO audit_journal SELECT {writer}, {serial}, generate_series(1, {lines})", lines)


class Bookkeeper:
    """Makes up one writer's transactions. Each is settled, as committed or not, before the next is drawn."""

    def __init__(self, writer, random, journal_lines):
        self.writer, self.random, self.journal_lines = writer, random, journal_lines
        self.totals = {table: (0, 0) for table in ("rates", "report", "latest")}
        self.batches = {}

    def draw(self, serial, wanted=None):
        """Returns the kind of transaction, its statements, and its effect on each table."""
        kinds = ["insert", "insert_select", "copy", "move_keys", "update_replicated", "replace_replicated"]
        kinds += ["swap", "truncate"] * (self.writer == DEFINER)
        kind = wanted or ("delete" if len(self.batches) > BATCHES_KEPT else self.random.choice(kinds))
        statements, effects = getattr(self, kind)(serial)
        statements.insert(self.random.randint(0, len(statements)), journal_entry(self.writer, serial, self.journal_lines))
        if self.writer == DEFINER:
            statements.append(Statement(f"CREATE OR REPLACE VIEW audit_latest AS SELECT {serial} AS serial"))
            effects |= self.becomes("latest", 0, serial)
        return kind, statements, effects

    def committed(self, kind, serial, effects):
        for table in self.totals.keys() & effects.keys():
            self.totals[table] = tuple(old + change for old, change in zip(self.totals[table], effects[table]))
        if kind == "delete":
            del self.batches[min(self.batches)]
        elif "entries" in effects:
            self.batches[serial] = effects["entries"]

    def becomes(self, table, count, total):
        return {table: (count - self.totals[table][0], total - self.totals[table][1])}

    @staticmethod
    def amounts(serial, rows):
        return [n * (serial + 7919) % MODULUS for n in range(1, rows + 1)]

    def insert(self, serial):
        amounts = self.amounts(serial, self.random.randint(1, 40))
        values = ", ".join(f"({self.writer}, {serial}, {amount}, md5('{amount}'))" for amount in amounts)
        return [Statement(f"INSERT INTO audit_entries VALUES {values}", len(amounts))], {"entries": (len(amounts), sum(amounts))}

    def insert_select(self, serial):
        """Every row changes segments."""
        select = f"SELECT {self.writer}, {serial}, n * {serial + 7919} % {MODULUS}, memo FROM audit_source WHERE n <= {LARGE_BATCH}"
        effect = (LARGE_BATCH, sum(self.amounts(serial, LARGE_BATCH)))
        return [Statement(f"INSERT INTO audit_entries {select}", LARGE_BATCH)], {"entries": effect}

    def copy(self, serial):
        amounts = self.amounts(serial, self.random.choice([100, 100, LARGE_BATCH]))
        data = "".join(f"{self.writer}\t{serial}\t{amount}\t{amount**6 % 2**128:032x}\n" for amount in amounts)
        return [Statement("COPY audit_entries FROM STDIN", len(amounts), data)], {"entries": (len(amounts), sum(amounts))}

    def delete(self, _serial):
        oldest = min(self.batches)
        count, total = self.batches[oldest]
        sql = f"DELETE FROM audit_entries WHERE writer = {self.writer} AND serial = {oldest}"
        return [Statement(sql, count)], {"entries": (-count, -total)}

    def move_keys(self, serial):
        sql = f"UPDATE audit_accounts SET id = id + {serial} WHERE writer = {self.writer}"
        return [Statement(sql, ACCOUNTS)], {"accounts": (0, ACCOUNTS * serial)}

    def update_replicated(self, serial):
        sql = f"UPDATE audit_rates SET rate = rate + {serial} WHERE writer = {self.writer}"
        return [Statement(sql, 1)], {"rates": (0, ACCOUNTS * serial)}

    def replace_replicated(self, serial):
        remove = Statement(f"DELETE FROM audit_rates WHERE writer = {self.writer}", 1)
        add = Statement(f"INSERT INTO audit_rates VALUES ({self.writer}, {serial})", 1)
        return [remove, add], self.becomes("rates", 0, ACCOUNTS * serial)

    def swap(self, serial):
        build = f"CREATE TABLE audit_next AS SELECT n * {serial} AS amount FROM audit_source WHERE n <= 100 DISTRIBUTED BY (amount)"
        statements = [Statement(build, 100), Statement("DROP TABLE audit_report"), Statement("ALTER TABLE audit_next RENAME TO audit_report")]
        return statements, self.becomes("report", 100, 5050 * serial)

    def truncate(self, serial):
        refill = Statement(f"INSERT INTO audit_report SELECT n * {serial} FROM generate_series(1, 10) n", 10)
        return [Statement("TRUNCATE audit_report"), refill], self.becomes("report", 10, 55 * serial)


class Archivist:
    """Draws transactions, but for their journal entries. None depends on the fate of another."""

    writer = ARCHIVIST

    def draw(self, serial):
        rows = ARCHIVE_ROWS // ARCHIVE_BATCHES
        correction = Statement(f"UPDATE audit_archive SET amount = amount + {serial} WHERE batch = {serial % ARCHIVE_BATCHES}", rows)
        return "correct", [correction], {"archive": (0, rows * serial)}
