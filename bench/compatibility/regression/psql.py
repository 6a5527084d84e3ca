"""Reads a psql script as a list of statements, each with its COPY data. No backslash command is ever executed."""

import re
from dataclasses import dataclass
from pathlib import Path

TOKEN = re.compile(
    r"""(?P<space>\s+|--[^\n]*|/\*.*?\*/)
      | (?P<text>[eE]'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|(?P<tag>\$(?:[A-Za-z_]\w*)?\$).*?(?P=tag))
      | (?P<name>"(?:[^"]|"")*"|\w[\w$]*)
      | (?P<command>\\[^\n]*)
      | (?P<variable>:'\w+'|:"\w+"|:[A-Za-z_]\w*)
      | (?P<symbol>::|.)""",
    re.VERBOSE | re.DOTALL,
)
END_OF_DATA = re.compile(r"^\\\.\r?$\n?", re.MULTILINE)
COPY_FROM = re.compile(r"(copy\s[^']*?\sfrom\s+)(stdin\b|'[^']*')(.*)", re.IGNORECASE | re.DOTALL)


@dataclass
class Statement:
    line: int
    sql: str
    data: bytes = b""
    last_line: int | None = None
    """None if another statement ends on it too."""


def read_text(path):
    return path.read_bytes().decode(errors="surrogateescape")


def to_bytes(text):
    return text.encode(errors="surrogateescape")


def statements(path, suite):
    """`suite` is the checkout's src/test/regress. Both branches of an \\if are read."""
    script = read_text(path)
    variables = {"abs_srcdir": str(suite)}
    pending = []
    depth = position = counted = 0
    line = 1
    earlier_end = 0
    while token := TOKEN.match(script, position):
        position = token.end()
        kind, text = token.lastgroup, token[0]
        if kind == "space":
            pending += [" " if "\n" not in text else "\n"] if pending else []
            continue
        if not pending:
            line += script.count("\n", counted, token.start())
            counted = token.start()
        if kind == "command":
            word, *arguments = text.split(None, 1)
            if word == "\\set" and arguments:
                set_variable(arguments[0], variables)
            elif word == "\\copy":
                pending = [text[1:].rstrip("; ")]
            elif word.startswith("\\;"):
                position = token.start() + 2
            if not word.startswith(("\\copy", "\\;", "\\g", "\\crosstabview")) or word == "\\getenv":
                continue
        elif text != ";" or depth > 0:
            depth += (text == "(") - (text == ")")
            pending.append(substitute(text, variables) if kind == "variable" else text)
            continue
        if pending:
            statement = Statement(line, "".join(pending).strip())
            is_followed = not re.match(r"[ \t]*(?:--|\r?\n|$)", script[position : position + 200])
            last_line = line + script.count("\n", counted, token.start())
            statement.last_line = None if is_followed or last_line == earlier_end else last_line
            earlier_end = last_line
            position = attach_data(statement, script, position, suite)
            yield statement
        pending = []
        depth = 0


def substitute(reference, variables):
    value = variables.get(reference.strip(":'\""))
    if value is None:
        return reference
    quote = reference[1]
    return quote + value.replace(quote, quote * 2) + quote if quote in "'\"" else value


def set_variable(arguments, variables):
    name, *parts = re.findall(r"'(?:[^']|'')*'|\S+", arguments)
    values = (part[1:-1].replace("''", "'") if part[0] == "'" else part for part in parts)
    variables[name] = "".join(substitute(value, variables) if value[:1] == ":" and value[1:] else value for value in values)


def attach_data(statement, script, position, suite):
    """Gives a COPY FROM its rows, from the script or from a file of the checkout. Returns where the script goes on."""
    copy = COPY_FROM.fullmatch(statement.sql)
    if not copy:
        return position
    if copy[2].lower() == "stdin":
        start = script.find("\n", position) + 1
        end = END_OF_DATA.search(script, start)
        # A COPY that is meant to fail at once has no data, and the next terminator belongs to a later COPY.
        if not end or re.search(r"(?im)^\\?copy\s.*\bfrom\s+stdin", script[start : end.start()]):
            return position
        statement.data = to_bytes(script[start : end.start()])
        return end.end()
    file = (suite / Path(copy[2][1:-1])).resolve()
    if file.is_relative_to(suite) and file.is_file():
        statement.sql = f"{copy[1]}STDIN{copy[3]}"
        statement.data = file.read_bytes()
    return position


def outline(sql):
    """The statement in lower case, with the insides of quotes and parentheses blanked. Every position is kept."""
    parts = []
    depth = 0
    for token in TOKEN.finditer(sql):
        text = token[0]
        depth -= text == ")"
        is_hidden = depth > 0 or token.lastgroup == "text" or not text.isascii()
        parts.append("~" * len(text) if is_hidden else text.lower().replace("\n", " "))
        depth += text == "("
    return "".join(parts)


def words(sql):
    return set(re.findall(r"\w+", sql.lower()))
