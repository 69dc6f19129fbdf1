# shellcheck shell=bash
# For the scripts that need links of a known speed. They must run in a network and a mount namespace of their own.

# hosts PEERS RATE [SOURCE_RATE] makes the network namespaces host0, which is the source, to hostPEERS, and joins them by a switch.
# Host N has the address 10.0.0.N+1. Each peer's link carries RATE each way. The source's has no limit unless one is given.
hosts() {
	local i rate
	mkdir -p /run/netns && mount -t tmpfs none /run/netns
	ip link add switch up type bridge
	for i in $(seq 0 "$1"); do
		ip netns add "host$i"
		ip link add "port$i" up master switch type veth peer name eth0 netns "host$i"
		ip -n "host$i" -batch - <<<"address add 10.0.0.$((i + 1))/24 dev eth0
			link set eth0 up
			link set lo up"
		if ((i)); then rate=$2; else rate=${3:-}; fi
		[[ $rate ]] || continue
		tc qdisc add dev "port$i" root tbf rate "$rate" burst 256kb latency 50ms
		tc -n "host$i" qdisc add dev eth0 root tbf rate "$rate" burst 256kb latency 50ms
	done
}

# roster PEERS prints those peers for 'mete fleet init'.
roster() {
	local i
	for i in $(seq "$1"); do echo "$i 10.0.0.$((i + 1)):7000 here"; done
}

# serve TREE runs nginx on the source, with TREE at http://10.0.0.1/tree/. Start it in the background.
serve() {
	cat >nginx.conf <<-END
		user root; daemon off; worker_processes 3; pid nginx.pid; events { worker_connections 4096; } worker_rlimit_nofile 8192;
		http { access_log off; log_not_found off; sendfile on; autoindex on; autoindex_format json; index .none; keepalive_requests 10000000;
		  server { listen 10.0.0.1:80 reuseport; location /tree/ { alias "$1/"; } } }
	END
	exec ip netns exec host0 nginx -p "$PWD" -c nginx.conf -e stderr
}
