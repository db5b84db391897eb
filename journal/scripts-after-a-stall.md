# The command line's scripts failed after a stall

**Found by** a fixer, a model, who stopped single processes for up to 5 s. `TestScripts/intent` had failed in 1 of 6 such runs.

**Cause.** After a stall, a command rightly reports a refusal, a silent member or an unconfirmed switch, and the scripts expected the final answer at once.

**Fix.** A script repeats a command with such an output, for up to a minute. The first version did so without evidence of a stall, and a second reader, a model, judged it less strict. It now repeats only if one of the script's controllers has logged a stall of its own process. Five checks of a status wait for their output; the reader judged those less strict too.

**Limits.** One logged stall allows repetitions for the rest of that script, so a third reader, a model, still judged the scripts less strict than before. A stall of only the agents or the command leaves no such evidence, and can still fail a script.
