"""What a package's C code does unseen: it waits, sends on a connection of its own, or opens a named pipe."""

import subprocess

import cffi
import pytest
from support.waiting import wait_until

from lookahead.process import proc

pytestmark = pytest.mark.real_waits

C_CODE = """
import ctypes
libc = ctypes.CDLL(None)

def read():
    return libc.read(libc.open(b"pipe", 2048), ctypes.create_string_buffer(99), 99)

def read_in_folder():
    return libc.read(libc.openat(libc.open(b".", 0), b"link", 2048), ctypes.create_string_buffer(99), 99)

def read_file():
    return libc.read(libc.open(b"file", 0), ctypes.create_string_buffer(99), 99)

def take(fd):
    libc.read(fd, ctypes.create_string_buffer(1), 1)

def poll(fd):
    libc.poll((ctypes.c_int * 2)(fd, 1), 1, 0)

def wait():
    libc.usleep(5000)
"""
BY_CFFI = """
import os, socket, struct
from declared import ffi
libc = ffi.dlopen(None)

def send(port):
    fd = libc.socket(socket.AF_INET, socket.SOCK_STREAM, 0)
    libc.connect(fd, struct.pack("=H", socket.AF_INET) + struct.pack("!H4B8x", port, 127, 0, 0, 1), 16)
    request = b"GET /act/%d HTTP/1.0\\r\\n\\r\\n" % os.getpid()
    libc.write(fd, request, len(request))
    libc.read(fd, ffi.new("char[9]"), 9)
    libc.close(fd)
"""
PIPE = "os.mkfifo('pipe'), os.symlink('pipe', 'link')\nos.write(os.open('pipe', os.O_RDWR), b'text')\n"


@pytest.fixture
def package(scripts):
    return f"sys.path.append({str(scripts.write(C_CODE, 'site-packages/c_code.py').parent)!r})\nimport c_code\n"


def answer_by_first(world):
    world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
    world.awaits = lambda: world.sent("/state")


def test_a_lookup_waits_for_a_wait_in_c_that_is_over_at_once(world, package):
    answer_by_first(world)
    world.same(package + "ask('first')\nc_code.wait()\nprint(look('/state'))")


def test_a_lookup_waits_for_a_brief_wait_in_c_beside_another_thread(world, package):
    answer_by_first(world)
    thread = "threading.Thread(target=time.sleep, args=[999], daemon=True).start()\n"
    world.same(package + thread + "ask('first')\nc_code.wait()\nprint(look('/state'))")


def test_a_lookup_waits_for_the_first_read_in_c(world, package):
    answer_by_first(world)
    world.same(package + "r, w = os.pipe()\nos.write(w, b'.')\nask('first')\nc_code.take(r)\nprint(look('/state'))")


def test_a_lookup_waits_for_a_read_in_c_that_does_not_block(world, package):
    answer_by_first(world)
    start = "r, w = os.pipe()\nos.write(w, b'..'), c_code.take(r), ask('first')\n"
    world.same(f"{package}{start}c_code.take(r)\nprint(look('/state'))")


def test_a_lookup_waits_for_a_poll_by_ctypes(world, package):
    answer_by_first(world)
    start = "r, w = os.pipe()\nos.write(w, b'.'), c_code.poll(r), ask('first')\n"
    world.same(f"{package}{start}c_code.poll(r)\nprint(look('/state'))")


@pytest.mark.parametrize("name", ["recv", "poll", "read"])
def test_a_lookup_waits_for_a_look_by_a_compiled_library(world, scripts, name):
    source = scripts.write(f"int {name}(int, int, int, int); int look(void) {{ return {name}(0, 0, 0, 64); }}", "l.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library := f"{source}.so", source], check=True)
    module = scripts.write(f"import ctypes\nlook = ctypes.CDLL({library!r}).look", "site-packages/compiled.py")
    answer_by_first(world)
    head = f"sys.path.append({str(module.parent)!r})\nimport compiled\n"
    world.same(head + "ask('first')\ncompiled.look()\nprint(look('/state'))")


def test_a_lookup_waits_for_a_brief_connection_through_a_module_that_cffi_has_compiled(world, scripts):
    def answer(request):
        if request.path.startswith("/act/"):  # A server takes some time, in which its client sleeps.
            wait_until(lambda: proc.status(int(request.path[5:]))[0] == b"S")
        return request.path == "/state" and str(len(world.sent("/act")))

    (ffi := cffi.FFI()).cdef("int socket(int, int, int), connect(int, char *, int), write(int, char *, size_t);")
    ffi.cdef("int read(int, char *, size_t), close(int);")
    ffi.set_source("declared", None)
    ffi.emit_python_code(str(scripts.write("", "site-packages/declared.py")))
    world.answer, world.awaits = answer, lambda: world.sent("/state")
    head = f"sys.path.append({str(scripts.write(BY_CFFI, 'site-packages/native.py').parent)!r})\nimport native\n"
    world.same(head + "native.send(int(URL.split(':')[2]) + 0 * len(ask('first')))\nprint(look('/state'))")


@pytest.mark.parametrize("reader", ["read", "read_in_folder"])
def test_the_shadow_leaves_a_named_pipe_that_a_package_finds_by_itself(world, package, reader):
    assert world.same(package + PIPE + f"ask('first')\nprint(c_code.{reader}())") == "4\n"


def test_the_shadows_c_code_still_reads_files(world, package):
    world.awaits = lambda: any(request.body == "4 bytes" for request in world.sent("/ask"))
    head = "with open('file', 'w') as file:\n    file.write('text')\n"
    world.same(package + head + "ask('first')\nask(f'{c_code.read_file()} bytes')")
