"""The manual's way to renew a certificate or change the password either fails, or succeeds with a certificate that clients or peers refuse.

What happens: docs/security.md says "remove its file and run the command again". (1) For admin.crt or admin.password, the manual's command then fails: "already has a node
certificate". (2) Without --hosts it works, but the same for node.crt silently gives one with none of the hosts, so after the rolling restart every client that checks names
is shut out. (3) Beside a ca.crt and ca.key of one's own it exits 0, with certificates whose issuer is "Tributary CA", which that authority does not vouch for. Plain use.
What should (S7, C3, O22): the same command works every time, and what it makes is usable, or it refuses.
Cause: security/src/certs.rs `make` refuses --hosts without comparing them and remembers none, and `leaf` takes the issuer from `authority_params`, not from ca.crt.
Fix: keep the hosts in the directory, and accept the same ones. Check each new certificate against ca.crt before writing it.
It needs openssl
"""
from op_support import *

place, wrong = scratch(), []; certs, own = place + "/certs", place + "/own"
DOCUMENTED = ["certs", "--dir", certs, "--hosts", "db1.example.com,db2.example.com"]
assert command(*DOCUMENTED)[0] == 0
for name in ("admin.crt", "admin.password"):
    os.remove(f"{certs}/{name}"); status, said = command(*DOCUMENTED[:3 if CONTROL else 5])
    if status != 0: wrong.append(f"renewing {name}: {said.strip().replace(place, '')}"); command(*DOCUMENTED[:3])
os.remove(certs + "/node.crt")
if command(*DOCUMENTED[:5 if CONTROL else 3])[0] == 0 and ("DNS", "db1.example.com") not in ssl._ssl._test_decode_cert(certs + "/node.crt")["subjectAltName"]:
    wrong.append("the new node.crt has none of the hosts")
os.mkdir(own)
if not CONTROL: subprocess.run("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ca.key -out ca.crt -subj /CN=Example".split(), cwd=own, check=True, capture_output=True)
if command("certs", "--dir", own)[0] == 0 and subprocess.run("openssl verify -CAfile ca.crt node.crt".split(), cwd=own, capture_output=True).returncode:
    wrong.append("node.crt does not fit the ca.crt beside it")
verdict(wrong, str(wrong))
