"""A cluster run's files outside its folder. The next runner may see other ones, so nothing there is taken back.

The trail says what was written instead, and replay leaves out whatever it finds there already.
"""
