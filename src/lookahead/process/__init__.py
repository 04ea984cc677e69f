"""This process and its interpreter: forks, descriptors, threads, frames, the seed of `hash`, and loading code.

Nothing here knows about runs or calls, and it imports nothing from the rest of the package.
"""
