"""First-pass privilege review of a small email production, with a draft log for the supervising attorney."""

import csv
import sys
import tempfile
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

from agent_tools import ask, notify, read_file, write_file

COUNSEL = {"m.okafor@harlow.example", "j.reyes@stoneandpike.example"}
INSIDE = ("@harlow.example", "@stoneandpike.example")
LOAD_FILE = """\
HAR-0101|t.lund@harlow.example|m.okafor@harlow.example|Termination clause|2
HAR-0104|m.okafor@harlow.example|t.lund@harlow.example|RE: Termination clause|0
HAR-0105|t.lund@harlow.example|sales@corvid.example|FW: Termination clause|1
HAR-0107|a.bell@harlow.example|t.lund@harlow.example|Q3 delivery shortfall|1
HAR-0109|j.reyes@stoneandpike.example|m.okafor@harlow.example|Draft demand letter|1
HAR-0111|a.bell@harlow.example|p.singh@harlow.example|Notes from the call with legal|0
HAR-0112|sales@corvid.example|a.bell@harlow.example|Revised price list|1
HAR-0114|p.singh@harlow.example|j.reyes@stoneandpike.example|Damages model|2
HAR-0117|m.okafor@harlow.example|a.bell@harlow.example|Document hold|0
HAR-0118|t.lund@harlow.example|p.singh@harlow.example|Board update|1
HAR-0120|p.singh@harlow.example|m.okafor@harlow.example|Insurance notice|0
"""


class Treatment(Enum):
    PRODUCE = "produce"
    REDACT = "redact"
    WITHHOLD = "withhold"


@dataclass
class Document:
    bates: str
    author: str
    recipient: str
    subject: str
    attachments: list = field(default_factory=list)
    treatment: Treatment = Treatment.PRODUCE
    description: str = ""

    @property
    def shared_outside(self):
        return not all(address.endswith(INSIDE) for address in (self.author, self.recipient))


def load_families():
    for line in LOAD_FILE.splitlines():
        bates, author, recipient, subject, count = line.split("|")
        parent = Document(bates, author, recipient, subject)
        for n in range(1, int(count) + 1):
            number = int(bates[4:]) + n
            parent.attachments.append(Document(f"HAR-{number:04}", author, recipient, f"Attachment to {subject}"))
        yield parent


def review(matter, doc, parent=None):
    text = read_file(f"{matter}/text/{doc.bates}.txt")
    context = "Counsel is on the message." if COUNSEL & {doc.author, doc.recipient} else "No lawyer is on it."
    if parent is not None:
        context += f" Its cover email is marked {parent.treatment.value}; judge the attachment separately."
    answer = ask(
        f"Matter {matter}. Does this seek or convey legal advice? {context}\nSubject: {doc.subject}\n{text}",
        "<pick produce=4 redact=2 withhold=4>: <words 20>",
    )
    verdict, _, reason = answer.partition(": ")
    doc.treatment = Treatment(verdict)
    if doc.treatment is Treatment.PRODUCE:
        return
    if doc.treatment is Treatment.REDACT:
        redacted = ask(f"Replace only the legal advice with [PRIVILEGED].\nBasis: {reason}\n{text}", "<words 50>")
        write_file(f"{matter}/redacted/{doc.bates}.txt", redacted)
    doc.description = ask(f"Write a privilege log entry that does not reveal the advice.\n{reason}", "<words 12>")
    leak = ask(f"Does this entry reveal the advice?\nEntry: {doc.description}\nSource: {text}", "<pick no=9 yes=1>")
    if leak == "yes":
        doc.description = "Confidential communication made to obtain or give legal advice."


def main(matter):
    logged = []
    for email in load_families():
        if email.shared_outside:
            print(f"{email.bates} shared with a third party: family left for attorney review of waiver")
            continue
        review(matter, email)
        for attachment in email.attachments:
            review(matter, attachment, parent=email)
        family = [email, *email.attachments]
        print(", ".join(f"{doc.bates} {doc.treatment.value}" for doc in family))
        logged.extend(doc for doc in family if doc.treatment is not Treatment.PRODUCE)

    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "log.csv"
        with path.open("w", newline="") as handle:
            writer = csv.writer(handle)
            writer.writerow(["Bates", "From", "To", "Treatment", "Description"])
            writer.writerows([d.bates, d.author, d.recipient, d.treatment.value, d.description] for d in logged)
        log = path.read_text()
    write_file(f"{matter}/privilege_log.csv", log)
    notify("litigation", f"{matter}: the draft privilege log has {len(logged)} entries")
    print(log)


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "harlow-v-corvid")
