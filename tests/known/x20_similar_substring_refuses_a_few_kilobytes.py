"""`substring(x SIMILAR p ESCAPE e)` is refused with 54000 for a text of 5,000 characters.

It should answer 'b'. This is a clean refusal, never a wrong answer.
Cause: value/src/function/similar.rs (`extract`) matches whole pieces at every cut, and each is metered by its length.
"""
from lib import *

answer = Cluster(1).t(0, """SELECT substring(repeat('a', 5000) || 'b' SIMILAR '%#"b#"' ESCAPE '#')""")
verdict(answer != [("b",)], str(answer))
