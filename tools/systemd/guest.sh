#!/bin/bash
# Runs inside the machine that run.sh boots. The member and one of five hospitals are services.
exec >/dev/ttyS0 2>&1
set -Eeuo pipefail
trap 'echo "FAIL at line $LINENO"; journalctl --no-pager -o cat -n 20 -u "tallyboard-*"' ERR
export HOME=/root TALLYBOARD_TRUST=/repo/trust.json TALLYBOARD_CHALLENGE=readmission
ready() { curl --silent --fail --retry 40 --retry-delay 1 --retry-all-errors "http://127.0.0.1:$1/health/ready"; }

cd /repo
echo "127.0.0.1 localhost $HOSTNAME" >>/etc/hosts
bash -e block1.sh
tallyboard keygen member m --dir member --api localhost:7400 --ledger localhost:7401
tallyboard consortium create valley member/m.card
(cd member && cp ../trust.json . && tallyboard member init --key m.key --trust trust.json --monitor 127.0.0.1:7402 && node=member bash -e ../block2.sh)
as_member() { sudo -u tallyboard-member tallyboard "$@" --config /var/lib/tallyboard-member/member.toml; }
systemctl stop tallyboard-member
as_member member found
systemctl start tallyboard-member
ready 7402
tallyboard consortium show --wait

tallyboard keygen organiser organiser
tallyboard keygen team owls
printf '%s\n' 'name = "readmission"' 'organiser = "organiser.card"' 'features = ["age", "stay", "prior"]' 'label = "readmitted"' \
	'classes = ["no", "yes"]' 'noise = "off"' 'bins = 2' 'lanes = 2' 'silence = "60s"' >challenge.toml
as_member member admit challenge challenge.toml
for h in h1 h2 h3 h4 h5; do
	tallyboard keygen hospital $h --dir $h
	cp $h/$h.card .
	as_member member admit hospital $h.card
	printf '%s\n' age,stay,prior,readmitted 20,1,0,no 21,1,0,no 80,1,0,yes >$h/test.csv
	(cd $h && cp ../trust.json . && tallyboard hospital init $h --key $h.key --trust trust.json --cores 1 --one-row-per-patient --allow-exact-counts --join readmission=test.csv --monitor 127.0.0.1:741${h#h})
	(cd $h && tallyboard hospital enrol --accept "$(tallyboard hospital check | sed -n 's/^Fingerprint: //p')")
	if [ $h = h1 ]; then
		(cd $h && node=hospital bash -e ../block2.sh)
	else
		tallyboard hospital run --config $h/hospital.toml 2>$h/log &
	fi
	ready 741${h#h}
done
tallyboard challenge invite readmission owls.card --key organiser.key
tallyboard challenge open readmission --key organiser.key
timeout 5m tallyboard submit model.onnx --sample h1/test.csv --key owls.key --wait | tee score
grep -E '^accuracy +1.0000' score

# The service had both walls of the sandbox, and can write nowhere but in its data folder.
journalctl -o cat -u tallyboard-hospital | grep 'seccomp and Landlock'
inside() { nsenter --mount --target "$(systemctl show --value -p MainPID tallyboard-hospital)" "$@"; }
inside touch /var/lib/tallyboard-hospital/hospital-data/file
inside touch /var/lib/tallyboard-hospital/test.csv && false
sudo -u tallyboard-hospital tallyboard doctor hospital --config /var/lib/tallyboard-hospital/hospital.toml

# A member that is killed comes back, and one that is stopped has not failed.
systemctl kill --signal KILL tallyboard-member
sleep 1
ready 7402
tallyboard leaderboard | grep owls
systemctl stop tallyboard-hospital tallyboard-member
systemctl is-failed tallyboard-hospital tallyboard-member && false
systemd-analyze verify /etc/systemd/system/tallyboard-*.service
for node in member hospital; do systemd-analyze security --no-pager --threshold 20 tallyboard-$node | tail -n 1; done
echo PASS
