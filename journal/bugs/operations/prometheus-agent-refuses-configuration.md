# A Prometheus agent refused the shipped configuration

Case `prometheus-agent-refuses-configuration`, found by an independent check of the deployment files, by a model.

The file's comment offered it to a server or an agent. An agent evaluates no rules, and refuses `rule_files`. The comment now says to remove that key, and to load the rules on
the receiving server. Only a comment changed, so there is no test.
