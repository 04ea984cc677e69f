# A class that mixed `SimpleQueue` with an ABC raised a metaclass conflict

- **Found by:** A model that attacked the fixes to threads
- **How it showed:** `class R(queue.SimpleQueue, abc.ABC)` raised `TypeError`.
- **Cause:** The stand-in that records timed waits had a metaclass, to give libraries plain queues.
- **Fix:** It has none. `__new__` gives libraries a subclass with the plain `get`.
- **Test:** `tests/script/test_order.py`: test_a_simple_queue_can_be_mixed_with_a_class_of_any_metaclass.
- **Cost:** Nothing: libraries' queues still run in C.
