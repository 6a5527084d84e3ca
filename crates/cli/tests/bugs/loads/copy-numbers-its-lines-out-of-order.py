"""A serial column did not follow the lines of one COPY stream, so "the last line for each key wins" picked another line."""
import threading

import rig

LINES = 200_000
PADDING = "x" * 20


def load(db, table, options, line, midway=lambda: None):
    """Returns how many rows there are, how many are numbered no higher than the one before, and the highest number."""
    with db.cursor().copy(f"COPY {table} (line, note) FROM STDIN {options}") as stream:
        stream.write("".join(map(line, range(LINES // 2))))
        midway()
        stream.write("".join(map(line, range(LINES // 2, LINES))))
    steps = f"SELECT n, n <= lag(n) OVER (ORDER BY line) AS back FROM {table}"
    return db.execute(f"SELECT count(*), count(*) FILTER (WHERE back), max(n) FROM ({steps}) q").fetchone()


def plain(number):
    return f"{number},{PADDING}\n"


def tall(number):
    return f'{number},"two\n{PADDING}"\n'


def escaped(number):
    return f"{number}\ttwo\\\n{PADDING}\n"


def ragged(number):
    return "bad,row\n" if number % 10_000 == 5000 else tall(number)


def take_values(db, taken, done):
    while not done.is_set():
        taken.append(db.execute("SELECT nextval('shared_n_seq')").fetchone()[0])


with rig.Cluster() as cluster:
    db = cluster.connect()
    db.execute("SET ledgerline.load_round_bytes = 131072")
    db.execute("CREATE TABLE feed (n bigserial, line int, note text)")
    db.execute("CREATE TABLE twice (n serial, line int, note text)")
    db.execute("ALTER TABLE twice ADD m int DEFAULT nextval('twice_n_seq')")
    db.execute("CREATE TABLE shared (n int GENERATED ALWAYS AS IDENTITY, line int, note text)")
    found = [load(db, "feed", "CSV HEADER", plain), db.execute("SELECT currval('feed_n_seq')").fetchone()]
    found += [load(db, "twice", "CSV", plain), db.execute("SELECT count(*) FROM twice WHERE m <> n + 1").fetchone()]

    # A row takes one value, however many lines it has.
    for options, line in ("CSV", tall), ("", escaped):
        db.execute("TRUNCATE feed RESTART IDENTITY")
        found.append(load(db, "feed", options, line))

    # Another session takes values meanwhile, and a host dies.
    victim = cluster.processes(host="h3")
    taken = []
    done = threading.Event()
    other = threading.Thread(target=take_values, args=(cluster.connect(), taken, done), daemon=True)
    other.start()
    found.append(load(db, "shared", "CSV SEGMENT REJECT LIMIT 100", ragged, lambda: cluster.signal(victim))[:2])
    done.set()
    other.join()
    found.append(db.execute("SELECT count(*) FROM shared WHERE n = ANY (%s)", [taken]).fetchone())
    expected = [(LINES - 1, 0, LINES - 1), (LINES - 1,), (LINES, 0, 2 * LINES - 1), (0,)]
    expected += [(LINES, 0, LINES), (LINES, 0, LINES), (LINES - 20, 0), (0,)]
    rig.verdict(found != expected, f"expected {expected}, found {found}")
