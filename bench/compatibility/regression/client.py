"""Sends one statement and collects its answer as text, as psql would see it."""

import select
from dataclasses import dataclass, field

from psycopg import OperationalError, pq

from .psql import to_bytes

HANG = "hang"
LOST = "lost"


@dataclass
class Answer:
    tag: str = ""
    columns: list = field(default_factory=list)
    """Each column's name and type oid."""
    rows: list = field(default_factory=list)
    error: str = ""
    message: str = ""
    position: int = 0
    """The character that the error points at, counted from 1."""
    is_of_written_table: bool = False
    """Whether the columns and rows are those that a write has left in its table."""

    def __str__(self):
        return f"{self.error} {self.message}" if self.error else f"{self.tag} {self.columns}"


class Client:
    def __init__(self, dsn, timeout):
        options = f"-c statement_timeout={timeout}s -c TimeZone=America/Los_Angeles"
        separator = "&" if "?" in dsn else "?"
        if "://" in dsn:
            dsn += f"{separator}options={options.replace(' ', '%20').replace('=', '%3D')}"
        else:
            dsn += f" options='{options}'"
        self.connection = pq.PGconn.connect(dsn.encode())
        self.connection.notice_handler = lambda notice: None
        self.patience = 3 * timeout

    def close(self):
        self.connection.finish()

    def is_idle(self):
        return self.connection.transaction_status == pq.TransactionStatus.IDLE

    def status(self):
        return self.connection.transaction_status

    def require(self, sql):
        answer = self.ask(sql)
        if answer.error:
            raise ConnectionError(f"{sql}: {answer}")
        return answer

    def details_of_notices(self, sql):
        """The DETAIL of each notice that a statement raises. There are none if it fails."""
        details = []
        ignore = self.connection.notice_handler
        self.connection.notice_handler = lambda notice: details.append(notice.error_field(pq.DiagnosticField.MESSAGE_DETAIL))
        answer = self.ask(sql)
        self.connection.notice_handler = ignore
        return [] if answer.error else [detail.decode(errors="replace") for detail in details if detail]

    def ask(self, sql, data=b""):
        try:
            self.connection.send_query(to_bytes(sql))
            return self.collect(data)
        except OperationalError as error:
            return Answer(error=LOST, message=str(error))

    def collect(self, data):
        connection = self.connection
        answer = Answer()
        while True:
            while connection.is_busy():
                if not select.select([connection.socket], [], [], self.patience)[0]:
                    return Answer(error=HANG, message="the statement outlived its timeout")
                connection.consume_input()
            result = connection.get_result()
            if result is None:
                return answer
            if result.status == pq.ExecStatus.COPY_IN:
                connection.put_copy_data(data)
                connection.put_copy_end()
            elif result.status == pq.ExecStatus.COPY_OUT:
                answer.columns = [("line", 0)]
                while (line := connection.get_copy_data(0))[0] > 0:
                    answer.rows.append((bytes(line[1]),))
            elif result.status == pq.ExecStatus.FATAL_ERROR:
                state = result.error_field(pq.DiagnosticField.SQLSTATE) or LOST.encode()
                message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b""
                position = int(result.error_field(pq.DiagnosticField.STATEMENT_POSITION) or 0)
                answer = Answer(error=state.decode(), message=message.decode(errors="replace"), position=position)
            else:
                answer.tag = (result.command_status or b"").decode()
                if columns := range(result.nfields):
                    answer.columns = [(result.fname(column).decode(errors="replace"), result.ftype(column)) for column in columns]
                    value = result.get_value
                    answer.rows = [tuple([value(row, column) for column in columns]) for row in range(result.ntuples)]
