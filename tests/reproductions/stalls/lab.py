"""A cluster whose nodes each have an address, a host name and a run folder of their own, inside private namespaces.

Needs root, `unshare`, `nsenter` and `ip`. Nothing here can reach or outlive those namespaces.
"""
import contextlib, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, tomllib
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
LOOKAHEAD = str(Path(sys.executable).parent / "lookahead")


def isolate():
    """Run this program again, with a network, mounts and processes of its own."""
    if not os.environ.get("LAB_ISOLATED"):
        unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh"]
        env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        os.execvpe("unshare", [*unshare, sys.executable, "-u", *sys.argv], env | {"LAB_ISOLATED": "1", "PYTHONDONTWRITEBYTECODE": "1"})
    assert os.getppid() == 1, "not isolated"
    ip("link set lo up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def ip(*lines, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


class Machine:
    def __init__(self, name, number, folder):
        self.name, self.number, self.folder, self.address = name, number, folder, f"10.213.{number}.2"
        self.lock, self.process = threading.Lock(), None
        (folder / "disks" / name).mkdir(parents=True)
        self.boot()

    def boot(self):
        setup = 'hostname "$0" && mount --bind "$1" "$2" && echo && exec sleep infinity'
        places = [self.folder / "disks" / self.name, self.folder / "runs"]
        self.holder = subprocess.Popen(["unshare", "--net", "--uts", "--mount", "sh", "-c", setup, self.name, *places], stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.net, n = os.readlink(f"/proc/{self.holder.pid}/ns/net"), self.number
        self.enter = ["nsenter", "--target", str(self.holder.pid), "--net", "--uts", "--mount"]
        ip(f"link add name link{n} address 02:00:00:00:{n:02x}:01 type veth peer name wire address 02:00:00:00:{n:02x}:02 netns {self.holder.pid}",
           f"address add 10.213.{n}.1/24 dev link{n}", f"link set link{n} up")
        ip("link set lo up", f"address add {self.address}/24 dev wire", "link set wire up", f"route add default via 10.213.{n}.1", prefix=self.enter)

    def unplug(self, is_out):
        """Lose every packet in and out, with no error to anyone."""
        n, lost = self.number, "ee" if is_out else "00"
        ip(f"neigh replace {self.address} lladdr 02:00:00:{lost}:{n:02x}:02 dev link{n}")
        ip(f"neigh replace 10.213.{n}.1 lladdr 02:00:00:{lost}:{n:02x}:01 dev wire", prefix=self.enter)

    def narrow(self, rate):
        """Limit its link in both directions, or with None lift the limit."""
        for prefix, device in (((), f"link{self.number}"), (self.enter, "wire")):
            words = f"replace dev {device} root tbf rate {rate} burst 16k latency 1500ms" if rate else f"del dev {device} root"
            subprocess.run([*prefix, "tc", "qdisc", *words.split()], check=True)

    def pids(self):
        found = []
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                if pid != self.holder.pid and os.readlink(f"/proc/{pid}/ns/net") == self.net:
                    found.append(pid)
        return found

    def signal(self, number):
        done = set()
        while fresh := set(self.pids()) - done:
            for pid in fresh:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            done |= fresh

    def kill(self):
        self.signal(signal.SIGSTOP)
        while self.pids():
            self.signal(signal.SIGKILL)
            time.sleep(0.02)
        if self.process:
            self.process.wait()

    def reboot(self):
        """After `kill`: the kernel forgets the sockets, and what they had yet to send."""
        ip(f"link delete link{self.number}")
        self.holder.kill(), self.holder.communicate()
        self.boot()

    def spawn(self, command, log, **options):
        return subprocess.Popen([*self.enter, *map(str, command)], stdin=subprocess.DEVNULL, stdout=open(log, "a"), stderr=subprocess.STDOUT, **options)


class Lab:
    def __init__(self, folder=None, gateways=3, runners=3, quota="model=24", cancellable=False, database=False, bucket=True, settings=""):
        self.is_temporary = folder is None
        self.folder = folder = Path(folder or tempfile.mkdtemp(prefix="t1-lab-")).resolve()
        for part in ("runs", "logs", "traces", "shared", "tmp"):
            (folder / part).mkdir(parents=True)
        folder.chmod(0o755), (folder / "traces").chmod(0o777), (folder / "shared").chmod(0o777)
        os.environ["LOOKAHEAD_SHARED_FOLDERS"] = f"{folder}/traces:{folder}/shared"
        os.environ.update(LOOKAHEAD_STATE=str(folder / "state"), LOOKAHEAD_RUN_FOLDERS=str(folder / "runs"), TMPDIR=str(folder / "tmp"), GIT_CEILING_DIRECTORIES=str(folder))
        counts = {"etcd": 3, "store": 3, "gateway": gateways, "runner": runners, "archive": 1}
        self.nodes = [f"{role}{n + 1}" for role, count in counts.items() for n in range(count)]
        self.machines = {name: Machine(name, n + 1, folder) for n, name in enumerate([*self.nodes, "server", "bucket1"])}
        self.dir, self.toml, self._cuts, self._lock = folder / "cluster", str(folder / "cluster/cluster.toml"), Counter(), threading.Lock()
        hosts = [word for name in self.nodes for word in ("--host", f"{name}={self.machines[name].address}")]
        options = ["--zones", "3", "--gateways", str(gateways), "--runners", str(runners), "--quota", quota, *["--cancellable", "model"] * cancellable]
        subprocess.run([LOOKAHEAD, "cluster", "init", "--dir", self.dir, *options, *hosts], check=True, capture_output=True)
        text = Path(self.toml).read_text()
        for name in self.named("runner"):  # Or the runners would take each other for neighbours.
            text = text.replace(f"[nodes.{name}]\n", f'[nodes.{name}]\ndata = "data/{name}/disk"\n')
        self.bucket = f"http://{self.machines['bucket1'].address}:8333"
        text = (settings or "seal_after_minutes = 0.3\n" * bucket) + text + bucket * f'\n[object_store]\nendpoint = "{self.bucket}"\nbucket = "runs"\naccess_key_id = "lab"\nsecret_access_key = "lab"\n'
        Path(self.toml).write_text(text)
        self.zones = {name: node.get("zone") for name, node in tomllib.loads(text)["nodes"].items()}
        self.secret = tomllib.loads(text)["secret"]
        self.urls = [f"https://{node['host']}:{node['api_port']}" for node in tomllib.loads(text)["nodes"].values() if node["role"] == "gateway"]
        if bucket:
            self.start("bucket1")
        server = self.machines["server"]
        self.url, self.server_log = f"http://{server.address}:8000", folder / "server.jsonl"
        server.spawn([sys.executable, HERE / "server.py", server.address, 8000, self.server_log, *["cancellable"] * cancellable], folder / "logs/server.log")
        for name in self.nodes:
            self.start(name)
        self.dsn = self._start_database() if database else ""
        for _ in range(120):
            make = ["curl", "-sf", "-m", "5", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "lab:lab", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", self.bucket + "/runs"]
            if not bucket or not subprocess.run(make, capture_output=True).returncode:
                break
            time.sleep(0.5)
        else:
            raise RuntimeError("the bucket did not start")

    def _start_database(self):
        import psycopg
        server, data, programs = self.machines["server"], self.folder / "database", sorted(Path("/usr/lib/postgresql").glob("*/bin"))[-1]
        data.mkdir(), shutil.chown(data, "postgres")
        user, log = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"], self.folder / "logs/database.log"
        server.spawn([*user, programs / "initdb", "-N", "-A", "trust", "-D", data], log).wait()
        with open(data / "pg_hba.conf", "a") as rules:
            print("host all all 10.213.0.0/16 trust", file=rules)
        settings = ["fsync=off", "max_connections=300", "unix_socket_directories=", "dynamic_shared_memory_type=mmap"]
        server.spawn([*user, programs / "postgres", "-D", data, "-h", server.address, *(f"-c{each}" for each in settings)], log)
        dsn = f"host={server.address} user=postgres dbname=postgres"
        for _ in range(200):
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(dsn) as db:
                db.execute("CREATE TABLE ledger (label text, payload text, call text, at timestamptz DEFAULT clock_timestamp())")
                return dsn
            time.sleep(0.2)
        raise RuntimeError("the scripts' database did not start")

    def named(self, role):
        return [name for name in [*self.nodes, "bucket1"] if name.startswith(role)]

    def start(self, name):
        machine = self.machines[name]
        if name == "bucket1":
            (home := self.folder / "bucket").mkdir(exist_ok=True)
            user = {"name": "lab", "credentials": [{"accessKey": "lab", "secretKey": "lab"}], "actions": ["Admin", "Read", "Write", "List"]}
            (home / "s3.json").write_text(json.dumps({"identities": [user]}))
            words = f"-logtostderr server -dir=. -ip={machine.address} -s3 -s3.config=s3.json -s3.port.iceberg=0 -master.telemetry=false -master.telemetry.url={self.bucket}"
            words += " -filer.localSocket=filer.sock -s3.localSocket=s3.sock -master.volumeSizeLimitMB=256 -volume.max=100"
            # Its sockets have fixed names in /tmp, so it gets a /tmp of its own.
            shell = f'exec 9< "$1" && mount --bind "$0" /mnt && cd /mnt && mount -t tmpfs none /tmp && exec /proc/self/fd/9 {words}'
            weed = shutil.which("weed", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
            machine.process = machine.spawn(["unshare", "--mount", "env", "TMPDIR=/tmp", "sh", "-c", shell, home, weed], self.folder / "logs/bucket1.log")
            return
        machine.process = machine.spawn([LOOKAHEAD, "cluster", "node", name, "--dir", self.dir], self.folder / f"logs/{name}.log", start_new_session=True)

    def ps(self):
        done = subprocess.run([LOOKAHEAD, "cluster", "ps", "--json", "--dir", self.dir], capture_output=True)
        return {node["name"]: node for node in json.loads(done.stdout or "[]")}

    def unready(self, seconds=180, among=None):
        """Wait for the nodes, and name those that are still not ready."""
        until = time.time() + seconds
        while True:
            nodes = self.ps()
            left = [f"{name}: {nodes.get(name, {}).get('state')}" for name in among or self.nodes if not nodes.get(name, {}).get("ready")]
            if not left or time.time() > until:
                return left
            time.sleep(1)

    def cut(self, senders, receivers, is_cut):
        """Lose the packets of one direction."""
        with self._lock:
            for pair in ((self.machines[a].address, self.machines[b].address) for a in senders for b in receivers if a != b):
                self._cuts[pair] += 1 if is_cut else -1
                if self._cuts[pair] == int(is_cut):
                    ip(f"rule {'add' if is_cut else 'del'} from {pair[0]} to {pair[1]} priority 100 blackhole")

    def part(self, these, those, is_cut):
        self.cut(these, those, is_cut), self.cut(those, these, is_cut)

    def name_of(self, address):
        return next((name for name, machine in self.machines.items() if machine.address == address), address)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for machine in self.machines.values():
            machine.kill(), machine.holder.kill(), machine.holder.wait()
        for part in [""] if self.is_temporary else ["cluster/data", "database", "copies", "disks", "bucket"]:
            shutil.rmtree(self.folder / part, ignore_errors=True)


def requests_in(path):
    """The server's log, as one dictionary for each request, with `t` and `ended`."""
    found = {}
    for line in Path(path).read_text().splitlines():
        entry = json.loads(line)
        if entry["event"] == "begin":
            found[entry["id"]] = entry | {"ended": float("inf"), "hung_up": False}
        else:
            found[entry["id"]] |= {"ended": entry["t"], "hung_up": entry["hung_up"]}
    return list(found.values())
